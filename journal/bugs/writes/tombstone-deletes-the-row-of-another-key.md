# A tombstone deleted the row of another key

Status: fixed

In short: a fix guessed that a path's last step names the key's member.

2027-01-10. An independent model review of [that fix](json-key-of-a-nested-field-is-rejected.md) read `customer_id FROM 'customer' -> 'id'`. The tombstone `{"id": 1, "customer_id": 7}` deleted customer 1's row. No release had it.

**Fix.** A key's member is at the field's whole path, or has the column's name. Otherwise the tombstone is bad.

**Test.** `KafkaSourceTest.aKeyMayHaveAtItsTopWhatTheValueNests`. It was not run without the fix, but the reviewer's script was.
