# `--decimal-comma` was ignored in a CSV array

Status: fixed

In short: 1.234 was 1234 in one column, and 1.234 in the next.

2027-01-10. Found by an independent model review of leads. `TextValues` read an array's elements by the options only if they were times. It now does so whenever an option bears on them.

**Test.** `FieldValuesTest.aDecimalCommaReachesIntoAnArraysText`.
