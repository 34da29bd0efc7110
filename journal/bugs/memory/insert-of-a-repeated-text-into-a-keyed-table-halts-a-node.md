# An insert of a repeated text into a table with a key halted a node

Status: fixed

In short: Rows that shared a text passed for small, and were then boxed.

2027-01-10. Found by an independent model review of keys.

**How it showed.** 60,000 rows to which a join had given texts of 40 KB halted a node of 2 GB. A table with no key took them.

**Cause.** Waiting rows were measured with a shared text counted once, and resolving them made a string for each.

**Fix.** They are measured written out, so such an insert counts as large. Every row is also boxed through an allowance: see [the decision](../../decisions/memory/keyed-rows-in-parts.md). That covers a driver's batch and a Kafka source, which propose their rows by other ways. An `UPDATE` of keys boxes only the keys.

**Test.** `WideKeyedRowsTest.rowsThatShareALongTextAreInserted`.

**Cost.** A plain insert of such rows is checked by reading the key columns of the whole table.
