# A change of type dropped the foreign keys that named the column

Status: fixed

In short: A foreign key followed a widened column, but not a replaced one.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** After `VARCHAR(9)` became `VARCHAR(5)`, the referring table had no foreign key.

**Cause.** To the key, a replaced column looked dropped.

**Fix.** A new step, `MoveReferences`. Teaching `columnsOf` to follow would have been shorter, but would bring lapsed keys back in the replay of old logs, where their names may have been taken again.

**Test.** `constraints.sql`, beside PostgreSQL.
