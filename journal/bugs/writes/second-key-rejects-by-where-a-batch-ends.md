# A second key rejected a message by where its batch ended

Status: fixed

In short: only the last row for each primary key in a batch met the other keys.

2027-01-10. An independent model review of sources sent (1, A), (2, A) and (1, B) to a table with a primary key and a unique dock. Read live, the second was rejected. Read as a backlog, none was.

**Cause.** `MessageWrites.survivors` kept one row for each primary key before any other key was checked. Its twin: tombstones were applied first, and so freed a key for the messages before them.

**Fix.** A batch that fails is halved until one message is left, so a needless failure is harmless, and only a needless success is wrong. For a table with a second key, every row is now proposed in order, in runs without a repeated primary key, and the deletes come last.
A batch ends before a message whose own key has had a tombstone in it.

**A wrong guess.** That exactness would cost a commit for each message of a busy key. The runs are resolved in memory, in one commit.

**Cost.** None for a table with one key. With two, a run for each repeat of a key, a commit for each key that is deleted and made again, and halving where a message takes a value that a tombstone has just freed. It was not timed.

**Tests.** `KafkaSourceTest.aSecondKeyRejectsWhereverABatchEnds`, and `aBacklogMeetsASecondKeyAsSingleMessagesWould`, which compares random messages with a model for each `KEEP`. All failed before.
