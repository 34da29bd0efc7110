# An old view with `sum(n) & 7` failed after the upgrade

2027-01-06

**How it showed.** Suspected by an independent tester of operations. A view that 43ed0e0 saved got `42883` if it gave a sum of `BIGINT`s to a function or an operator that takes only integers.

**Cause.** That sum [is now a decimal](the-types-of-sums.md), as in PostgreSQL, and a view is kept as text.

**Fix.** Inside a view, a call that matches nothing is tried again with its whole decimals as `BIGINT`s (`OldViews`). A sum that is too large is an error, as it was. A client's own query is refused as before, and so is a new view.

**Test.** `StoredViewsTest`.

**Cost.** Such a view cannot be made again from its text, so [its listed types](old-views-listed-old-types.md) stay the old ones until someone adds the cast.

## What stays open

An independent tester of operations found three forms that still fail after the upgrade: `gcd(sum(n), 4)` (`0A000`), `bit_or(sum(n)) OVER ()` and `(sum(n) / 4) & 7` (both `42883`).
The first two are refused elsewhere than the calls that are tried again. The quotient now has a fraction, and to round it would change the answer. Make such a view again with `sum(n)::bigint`.
`StoredViewsTest.anOldViewOfASumStillOpens` is reported as skipped while they fail.
