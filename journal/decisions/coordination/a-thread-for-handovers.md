# A thread for handovers

Status: current

In short: no priority gets a slow node's network thread enough time, so its own clients' messages go round that thread.

2027-01-10. Amends [A slow gateway's writes](a-slow-gateways-writes.md). Beside 50 commits a second, [a slow node's lookups](../../bugs/coordination/slow-node-never-catches-up-with-commits.md) took 10 to 27 s, though other nodes ran them.

**How we knew.** Of the node's 50 to 60 ms a second, the network thread got 7, and was runnable for all the rest. About 20 went to stopping and waking 130 threads. In four seconds the thread spent 7 ms on gossip, 6 on other nodes' queries, 4 on retired files, and under 1 on handovers. Its sessions, which need little, ran in every turn.

| option | the network thread's ms a second | verdict |
|---|--:|---|
| as it was | 5 to 11 | |
| turns of 20 ms for it and the sessions | 5 to 7 | no gain |
| all other threads at a nice value of 19 | 4 to 7 | The compilers then got 15 to 26. |
| it and the sessions at -10, -5 or 0 | 7 or less | no gain |
| **a connection and a thread for handovers** | 5, and 4 for the new thread | Lookups took 1.1 s at worst, where they had taken 7.4. |

Each row but the last is one or two spells of six seconds, set from outside, with a counter in the thread that made a system call for each message. So they show only that none was a cure.

**Wrong guess:** that the thread only needed a larger share. A thread that has had a long turn seems to get no other until the next burst, whatever its weight. One that needs little is always in credit.

**Cost.** One more thread, and a connection to each of four to eight helpers that dashboards no longer share. The lane is new, so builds from before it cannot pass statements to this one.
