# A scan compared a BPCHAR with its last spaces

Status: fixed

In short: `WHERE m = 'a'::char(2)` missed the rows of a `BPCHAR` column that held `'a '`.

2027-01-10. Found by `RandomTexts`, in 3 of 20,000 queries.

**Cause.** `ColumnTest` looks through a cast to a greater precision. A `BPCHAR` has a precision of zero, but its cast to `CHAR(n)` trims.

**Fix.** It looks through no cast that changes whether a value is its own key.

**Wrong guess.** That segments were skipped by their bounds. `Ranges` knew nothing of the cast, and even took it to be able to fail, which it no longer does.

**Test.** `padded-text.sql`.
