# A repeat drops an inbox that its first try made itself

2027-01-09. Found by an independent model review of [marks by name](repeat-drops-a-source-that-was-made-again.md). It is open, and 55de217c has it too.

**How it shows.** A block makes `inbox` if it does not exist, reads it into a temporary table, and drops it. Another client makes `inbox` with a row, and the block's repeat drops that.

**Cause.** `LoadMarks` remembers only names that had a table before the transaction, and those that `DROP TABLE IF EXISTS` missed, in the current schema alone.
`DROP SCHEMA`, `DROP COLUMN` and `ALTER TABLE` leave no step to mark when their `IF EXISTS` finds nothing.

**Test.** `LoadIdRulesTest.anIdRemembersATableThatItMadeAndDroppedAtOnce`, which is expected to fail.
