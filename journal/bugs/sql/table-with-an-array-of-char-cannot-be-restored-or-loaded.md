# A table with an array of CHAR could not be restored or loaded

Status: fixed

In short: a dump declares it `bpchar[]`, and `load` may send it as an array of texts.

2027-01-10. An independent model review of padded texts made such a table with `CREATE TABLE AS SELECT array_agg(c)`. Its dump got `0A000`, and `load` got `40001`.

**Cause.** The catalog printed `character(4)[]` or `character[]`, which cannot be declared. The gateway expected texts from a loader for a `CHAR`, but not for an array of them.

**Fix.** The catalog gives such a column no length, as PostgreSQL does for an `array_agg`, and prints `bpchar[]`. The gateway takes the texts, and a write trims the elements of an array of one length, since those are compared as they are held.

**Test.** `ConstantsTest.anArrayOfCharIsLoadedAndRestored`.

**Cost.** Writes to an array of `CHAR(n)` unpack each array. After a restore the column is a `BPCHAR[]`, which shows the same values and can have no key.
