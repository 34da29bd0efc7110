# A line of totals above a footnote was saved

Status: fixed

In short: lines with only a first field no longer hide it. Other totals cannot be told from rows.

2027-01-10. Listed by an independent model review of the known bugs.

**How it showed.** A report ends in `Total,8,19.80` and then `Source: billing,,`. `load` saved the total, and every sum doubled.

**Cause.** Only the last line with any value was looked at.

**Fix.** A line with nothing but its first field has no sum, so it is passed over as a blank one is. It is still loaded as a row.

**What cannot be mended.** A total with ordinary rows below it, or with a label that is on no list. `North,3`, `South,5`, `West,8` are three true rows, and have the very bytes of a total in an unknown language. Small counts add up by chance all the time, so stopping for those would refuse common files.
PostgreSQL 15.18 saves every such line: `COPY` of 1, 2, `Total` 3, 4 and `Yhteensa` 7 gave five rows and the sum 17.

**Cost.** One comparison for each line.

**Test.** `TotalsLineTest.aFootnoteDoesNotHideIt`.
