# One block saved a primary key twice

Status: fixed

In short: rows that workers stored overtook rows that waited in memory.

2027-01-10. Found by an independent model review of keys.

**How it showed.** A block inserted a row, and then a million from a product of short series, with the same key. Both were saved.

**Cause.** An `INSERT ... SELECT` wrote the waiting rows out first only if its plan had a scan. The workers' rows were checked without the waiting one, whose old lookup the commit then reused.

**Fix.** `WriteTarget` writes the waiting rows before it appends any that workers stored. `KeyedWrites` refuses rows that would overtake.

**Test.** `WriteDoorTest.rowsThatWorkersStoreComeAfterThoseThatWait`.

**Cost.** None.

**Wrong guess.** Looking the waiting rows up again would do for a plain insert. But a waiting upsert would then update the later row.
