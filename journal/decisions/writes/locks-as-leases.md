# Locks are leases in the catalog

Status: current

Since then, [a lock waits for open writes](a-lock-waits-for-open-writes.md).

2027-01-10. An `UPDATE` of five million rows could never commit beside a feed, since the first to commit wins and the feed is always first. Flyway stopped at `pg_try_advisory_xact_lock`.

## Options
| where locks live | verdict |
|---|---|
| In one node's memory, like [the turns of keys](keys-are-resolved-at-the-write.md) | No entry in the log. But two nodes may each think that they keep a lock, and a migration must not run twice. Every commit would also have to ask that node. |
| In the catalog, and dropped when their node is seen to be down | It needs one rule for a restart, one for a pause, one for a leaked lock and one for a paused client. |
| **In the catalog, as leases by its clock** | Chosen. A node renews all its locks in one command each 1.5 s, and simply stops renewing those of an idle session. One rule covers all four cases. |

A lapsed lock is removed only by a command that it stands in the way of, so a slow holder that nobody contests loses nothing. Each commit of a holder names its locks, and is refused if one is gone.
Waiters are in the catalog too, which gives a fair queue, `pg_locks` and the search for deadlocks at no further cost. A commit pays one test of an empty list while there are no locks.

## Costs
- Taking and releasing a lock are an entry each. So a statement locks by itself only after two losses and half a second, and small contended updates seldom do.
- A lock does not wait for blocks that have written already, since the catalog knows nothing of them. Their commits wait instead, and may then conflict.
- A writer that waits at its commit is not in the catalog's graph. Its session counts as idle, so such a deadlock ends when a lease does, after 18 s. That was [wrong for advisory locks](../../bugs/writes/write-behind-a-lock-deadlocks-for-ever.md), and it now waits in the queue.
- A client that pauses in the middle of a `COPY` counts as working, and keeps its lock.
