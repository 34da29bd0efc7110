# An upsert of long keys got 53200

Status: fixed

In short: A transaction kept 131,072 written keys, whatever their length.

2027-01-10. Found by an independent model review of keys.

**How it showed.** 125,000 keys of 2 KB failed on nodes of 512 MB, even into an empty table.

**Cause.** `WrittenKeys` counted 64 bytes for each key.

**Fix.** It counts their texts too, and forgets them past a 64th of the heap or 64 MB, as it does when they are too many.

**Test.** `WideKeyedRowsTest.anUpsertOfLongKeysKeepsOnlySome`.

**Cost.** If another commit then adds rows, the check reads the key columns of the whole table.
