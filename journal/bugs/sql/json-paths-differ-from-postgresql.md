# Some JSON paths differed from PostgreSQL

Status: fixed

In short: `starts with` unwrapped its prefix, and names were only letters.

2027-01-10. Found by an independent model review of JSON.

- `starts with $p` took the elements of an array for prefixes, and gave other rows. The prefix is now one value.
- Strict mode forgot, at `.size()` or `.type()`, that it was beneath `**`.
- Hindi and Thai keys, `.5`, `$"a b"` and `\x61` were called malformed. We had listed what a name may hold, where PostgreSQL lists what it may not. `PathTokens` now does the same.

**Test.** `AnalystFormsTest`. Its generator never gave a variable an array, and left out methods after `**`. With both, it found the first two at once. `pathsAreSpelledAsInPostgres` has the third.
