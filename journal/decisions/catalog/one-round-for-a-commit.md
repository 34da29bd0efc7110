# One round for a commit

Status: current

In short: the log notes what is committed twice a second and not after each entry, and the read after a commit brings the entry with it.

2027-01-10

## Where a lone commit's time goes
One client sent single rows to five nodes, which shared one disk on an idle machine of 32 cores. The shares are from samples of the waiting threads, after this change. A commit took 16 ms.

| step | share | the least that it needs |
|---|--:|---|
| the statement's read of the catalog | 4% | one round trip |
| binding, the way to the stream and back, encoding | 14% | no hop, if the gateway were the stream |
| the file on three nodes | 34% | a round trip and one sync. It has two: the file's, and its folder's. |
| the log | 40% | two round trips and one sync |
| three voters hold it | 8% | one round trip |

So three quarters are three syncs, one after another, each beside those of the other nodes on that disk. The 200 commits a second that are wanted leave 5 ms for all of them.

## What was changed
- **Notes of the committed index.** Ratis logs one after every entry: a second append and sync on all five voters. A voter that restarts uses it to notice a fork, which is why [it was kept](../writes/the-commit-path.md#not-done).
  But a crash could always come between an entry and its note, and the bookmark lags by two seconds. `CommitNotes` now logs up to sixteen at once, and then two a second, and always one after the last entry.
- **The read after a commit** asked five voters, found them behind, and then handed them the entry. Meanwhile each had begun to fetch it too. The first question now carries it.
- **A small write asks three voters,** those that settled the node's last read, and the others after 10 ms. Queries still ask all five, since a voter's pause would reach their p99.
- **A far node that takes small commits reads from the voters.** By way of the tree, its parent had to read, and then be asked for the entries, so one slow parent held up all its children's commits.
- **The stream runs on a voter that does not lead,** where voters run no scans. On 200 machines they were 50 to 79% idle, while a commit took 250 ms through nodes that were busy with queries. The threads that stream and store files also ask for short turns. Neither has been timed.
- **A commit does not wait for company** if offers have lately been further apart than it may wait. At eight commits a second, each stall made two overlap, and the next then waited its whole 100 ms.

## Figures
Three runs each, in turn. The first four changes were timed together, and with [batched spreading](bystanders-hear-once-a-second.md), which has the processor times.

| one client's single-row commits a second | before | after |
|---|--:|--:|
| five nodes of 2 GB | 58, 57, 70 | 46, 53, 57 |
| 48 nodes of 512 MB, through a far one | 46, 44, 41 | 43, 55, 50 |
| the same: processor ms for each | 78, 73, 94 | 55, 41, 44 |

**A wrong guess:** that the note held up a lone client's next entry. It was synced while that client's next file was, so removing it saved work and no time. On five nodes the later build was even the slower in each pair, for a reason that was not found.

## Not built
| option | gain |
|---|---|
| Rename the file before its sync, so that the folder's sync finds nothing to do | 1.24 ms became 0.92 in a script, on ext4 without a journal. But a torn file could then have a segment's name. |
| Put a tiny commit's rows in the log, and no file | One sync in place of three, which is the only way to 200 a second on such a disk. Every node would hold rows, and erasure would have to reach the log's copies. |
| Bind an `INSERT` on the node's own copy, and let the log check that no definition has changed | The 4%. It needs a version of the definitions in the stored state. |
| Stream on the gateway when it is the only writer | Part of the 14%. |
