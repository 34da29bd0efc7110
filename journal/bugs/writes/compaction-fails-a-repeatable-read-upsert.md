# Compaction failed a REPEATABLE READ upsert

Status: fixed

In short: a look at the latest state moved the block's deletes out of its own snapshot.

2027-01-10. Found by an independent model review of keys.

**How it showed.** A block updated a row, upkeep merged the table, the block upserted, and its next statement got `40001`. A `LOCK TABLE` did the same.

**Cause.** Laying a transaction's changes over a state makes its deletes follow their rows there.

**Fix.** `LaterRows` compares the two committed states, and leaves the changes alone. `LOCK TABLE` finds its table in the block's own snapshot once that has written.

**Test.** `WriteDoorTest.upkeepIsNoRivalOfARepeatableReadBlock`.

**Cost.** Three lookups in place of one if others have written to the table, and none if not.
