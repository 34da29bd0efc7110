# An array of CHAR(n) took elements that were too long

Status: fixed

In short: a write trimmed the elements, and checked no length.

2027-01-10. Found by an independent model review of padded texts. A `CHAR(4)[]` column that `CREATE TABLE AS` had made stored `{toolong}`.

**Cause.** `TextLimits` only took the spaces off an array's elements.

**Fix.** It also refuses a longer element, with `22001`.

**Test.** `ConstantsTest.anArrayOfCharHoldsItsElementsToTheirLength`.
