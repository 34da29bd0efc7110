# A rolled-back key failed the rest of its block

Status: fixed

In short: the block remembered its keys by ordinals that `ROLLBACK TO` had taken away.

2027-01-10. Found by an independent model review of keys.

**How it showed.** A block added a `UNIQUE` column, inserted, and rolled back to a savepoint. Its next insert and query got `XX000`.

**Cause.** `WrittenKeys` fixed the keys' columns at the first write, and read one that the rows no longer had.

**Fix.** That of [its twin](rolled-back-migration-leaves-a-key-unenforced.md): when a table's keys change their shape, `KeyedWrites.keysOf` forgets their values.

**Test.** `WriteDoorTest.aBlockGoesOnAfterItHasRolledBackAKey`.

**Cost.** Such a block checks the whole table.
