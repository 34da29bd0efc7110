# A repeat dropped an inbox that its first try made itself

2027-01-09. Found by an independent model review of [marks by name](repeat-drops-a-source-that-was-made-again.md). 55de217c has it too.

**How it showed.** A block made `inbox` if it did not exist, read it into a temporary table, and dropped it. Another client made `inbox` with a row, and the block's repeat dropped that.

**Cause.** `LoadMarks` remembered only names that had a table before the transaction, and those that `DROP TABLE IF EXISTS` missed, in the current schema alone.

**Fix.** It remembers every name of a `DROP TABLE`, and a missed one in each schema of the search path.

**Still open.** `DROP SCHEMA`, `DROP COLUMN` and `ALTER TABLE` leave no step to mark when their `IF EXISTS` finds nothing. No fix has been tried.

**Tests.** `LoadIdRulesTest.anIdRemembersATableThatItMadeAndDroppedAtOnce`, and the two after it, of which `andAMissedColumn` is expected to fail.

**Cost.** An entry among the ids for each such name.
