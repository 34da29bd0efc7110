# A JSON key of a nested field was rejected

Status: fixed

In short: the key was searched by the value's whole path.

2027-01-10. An independent model review of sources read a feed in Debezium's shape, with `id FROM 'after' -> 'id'` and the key `{"id": 1}`. Every message was bad.

**Fix.** If the key lacks that path, the member that is named like the column is taken.

**Wrong guess.** We first took the path's last step. That [deleted other rows](tombstone-deletes-the-row-of-another-key.md).

**Test.** `KafkaSourceTest.aKeyMayHaveAtItsTopWhatTheValueNests`.
