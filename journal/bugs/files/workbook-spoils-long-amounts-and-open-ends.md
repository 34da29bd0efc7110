# A workbook spoiled long amounts and open ends

Status: fixed

In short: a `NUMERIC` column passed for an average, and the last microsecond rounded into the year 10000.

2027-01-10. Found by an independent model review of drivers.

**Fix.** A client cannot know a column's origin, but a quotient is always printed with at least 18 digits after the point. So `XlsxCells` goes by the printed scale. We first used one bound for every type, and an independent model review found roots and powers as text: they have only 16 digits in all. A `NUMERIC` is now an amount if it has at most eight after the point. A time after the last millisecond of 9999 is text.

**Test.** `XlsxCellsTest`.
