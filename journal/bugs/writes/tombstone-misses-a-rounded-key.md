# A tombstone missed a rounded key

Status: fixed

In short: a row's key was rounded to its column, and a message's key was not.

2027-01-10. Found by an independent model review of connectors.

**How it showed.** With a primary key of `TIMESTAMP(3)` and microseconds in the messages, a tombstone deleted nothing, and good messages were rejected. So it was with spaces beyond a `VARCHAR(n)`.

**Cause.** Only rows went through `RowChecks`.

**Fix.** Both uses of a message's key get it from one method, which passes it through the same checks. So a key that no row could have, such as a null, now makes a bad message.

**Test.** `KafkaSourceTest.aMessagesKeyIsFittedToItsColumnAsARowsIs`.
