# A rolled-back migration left a key unenforced

Status: fixed

In short: hashes of keys were cached by ordinals, which a rollback gives back.

2027-01-10. Found by an independent model review of keys.

**How it showed.** Add a column to a key, insert, roll back, and do it again with another default. Old rows were then not found, and duplicates were saved.

**Cause.** `SegmentKeysCache` named a file's hashes by the key's ordinals. `WrittenKeys` went by ordinals across `ROLLBACK TO` too.

**Fix.** The name has each column's types and origins, back through its widenings. A transaction whose keys have changed their shape checks the whole table.

**Test.** `WriteDoorTest.aKeyIsEnforcedAfterItsColumnWasRolledBackAndMadeAgain`, and `RandomWritesTest`.

**Cost.** None.
