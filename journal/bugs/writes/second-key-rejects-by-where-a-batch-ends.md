# A second key rejects a message by where its batch ends

Status: open

In short: only the last row for each primary key in a batch meets the other keys.

2027-01-10. An independent model review of sources sent (1, A), (2, A) and (1, B) to a table with a primary key and a unique dock. Read live, the second is rejected. Read as a backlog, none is. No key is broken, and every message is counted once.

**Cause.** `MessageWrites.survivors` keeps one row for each primary key before any other key is checked.

**Not tried.** Ending a commit at each repeated primary key would be exact, but a busy key would then cost a commit for every message.

**Test.** `KafkaSourceTest.aSecondKeyRejectsWhereverABatchEnds` is expected to fail.
