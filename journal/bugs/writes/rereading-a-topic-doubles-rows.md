# Reading a topic again doubled rows

Status: fixed

In short: a `TRUNCATE` did not take a new start of a source for filling its table again.

2027-01-10. An independent model review of sources ran `TRUNCATE`, `DROP SOURCE` and `CREATE SOURCE` in one block while messages came, and ended with 20 rows for 15 messages. The documented `RESTART` did the same if the pause was committed after the `TRUNCATE`.

**Cause.** A `TRUNCATE` removes its snapshot's rows, and conflicts with later ones only if its block adds rows. `RESTART` had a guard of its own, which looked at the wrong snapshot.

**Fix.** `CopyGuards` also guards every `TRUNCATE` of a transaction that makes or restarts a source, in either order. A `DELETE` keeps PostgreSQL's meaning, and leaves later rows.

**Test.** `KafkaSourceTest.aBlockThatReadsATopicAgainFailsIfRowsCameAfterItsTruncate`.
