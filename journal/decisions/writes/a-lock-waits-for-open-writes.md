# A lock waits for open writes, or their commits are refused

Status: current

In short: a block's write that reads takes a lock in the catalog, as in PostgreSQL. Every other write pays nothing, and is refused at its commit if someone wrote to the table under a lock meanwhile.

2027-01-10. [Locks as leases](locks-as-leases.md) did not wait for blocks that had written already, and expected those to conflict. Rows that are only added conflict with nothing, so two `MERGE`s saved one row twice.

## Options
| | verdict |
|---|---|
| Every write takes `ROW EXCLUSIVE` in the catalog | Exact. But each small commit would cost a second entry, and could no longer share one with others. |
| `LOCK TABLE` asks every gateway for its open writes | Writers pay nothing. But a slow node holds every lock up, a deadlock between two gateways is in nobody's graph, and a lost answer still needs a refusal. Not built. |
| Only refuse: a commit fails if the table was written under a lock since its write began | Safe and free. But two blocks that update different rows, one of them under a lock, would get `40001`. `LocksTest` has just that, and it has always worked. |
| **Refuse always, and also lock where a refusal is likely** | Chosen. |

The catalog keeps one number for each table that has been written under a lock: when that last happened. `Premise.NoLockedWrite` compares it. That alone makes it safe.

| a write | takes a lock | has the premise |
|---|---|---|
| in a block, and reads (`UPDATE`, `DELETE`, `MERGE`, `TRUNCATE`, `INSERT ... SELECT`) | yes | yes |
| in a block, and lists its rows | if the table was written under a lock in the last hour, or is locked now | yes |
| without `BEGIN`, and reads | no | yes; one statement is run again |
| without `BEGIN`, and lists its rows | no | no: it counts as coming after the lock, unless it is an upsert that cannot be resolved again at the commit |

The commit itself releases such a lock. Losing it is harmless, so it may lapse, or be left out when its user has none to spare.
A commit that must wait [gives these up](../../bugs/writes/lock-of-two-tables-stalls-on-an-ordinary-block.md), and [waits in the queue](../../bugs/writes/write-behind-a-lock-deadlocks-for-ever.md) if it holds any other lock.
The lock that a losing statement takes by itself does not wait for these, or two large loads would deadlock over it.

## Costs
- One more entry in the log for each table that a block corrects, and a second if it rolls back. Such a block's commit shares no entry with others. One client's `BEGIN; UPDATE; COMMIT` ran 23 times a second, down from 30, on five nodes that shared four busy cores, in one run.
- The first `LOCK TABLE` in an hour that writes can fail a block that is only inserting.
- A write did not wait for a lock on a table that it only reads. [Now it does](../../bugs/writes/write-passes-a-lock-on-its-source.md).

## A wrong guess
We first counted grants of locks, and not commits under them. A block that writes and then locks would have conflicted with itself, and a migration that changes no row would have failed every writer.
