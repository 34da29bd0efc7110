# A slow node never catches up with commits

Status: open

In short: lone writes now go to a helper; the network thread still starves, and what must stay on the node still waits.

2027-01-10. An independent model review of stalls stopped one follower for 95 ms of every 100, while the others took 50 small commits a second. A `COPY` through that node took 29.6 s, and a lookup 5.5 s.

**Causes.** The node has about 35 ms of processor a second, and cold code applies commits more slowly than they come.
- A write, a login and a driver's `Describe` each waited for its own copy of the catalog.
- Reads were handed over, but its network thread got 6 to 8 ms a second at a nice value of -20, and was runnable for all the rest.
- Each retry of any read of the catalog brought it 128 KB of entries from every voter: 2 MB a second.

**Fix.**
- A helper describes a statement, or runs a lone write, in a session of its own. [Why so](../../decisions/coordination/a-slow-gateways-writes.md).
- Logins, checks of rights and plain appends in a block catch up only to the last definition (`Catalog.readDefinitions`).
- Voters send a slow reader no entries, and ask a slow voter only after 250 ms.

One run each, of 15 to 20 s, on five cores of a busy machine. All rows have writes passed on.

| the slow node's own clients, median and worst in s | `COPY` | lookup |
|---|---|---|
| appliers at -5, and not -20 | 1.7, 6.4; and 5.2, 14 | 1.0, 3.9; and 1.5, 12 |
| they also yield between entries | 8.0, 12 | 5.1, 12 |
| that, and turns of 10 ms for the network thread and sessions | 0.9, 6.8 | 0.5, 9.8 |
| that, and all other threads in the idle class instead | 14, 14 | 9.9, 11 |
| that, and the network thread in real time instead | 0.30, 1.2 | 0.18, 1.2 |

**Wrong guess:** that priorities decide who gets a short turn. Being continued wakes all 130 threads, and the fair scheduler lets them run before one that has just had more than its share. So the yield and the appliers' lower priority showed no gain by themselves. They stay, for the sessions' sake. Idle disk threads, a quarter of all, now end after two seconds and not sixty.

**Real time was taken out again,** since it [froze a node](real-time-thread-freezes-a-slow-node.md). That gives up the last row of the table. Without it, on three cores of a machine with a load of 130 to 210, the case's worst `COPY` took 34 s and its worst lookup 20 s, against 2.2 and 1.5 s without others' commits. Having the appliers sleep for 5 ms between entries, rather than yield, gave 36 and 26 s in one run, and was dropped. Far fewer threads are the likelier cure, and were not tried.

**Still open.** A block's `UPDATE` or upsert, a write with `RETURNING`, a definition and a large `COPY` wait for the copy. So may a write that began before the verdict. In one run with real time that got `58000`, since the network thread ran, and so its read's patience did too. A slow node whose voters are well now waits. Even with real time, the case's worst times were 4.5 and 4.3 s, against a limit of 2 s over the healthy time. A young collection takes 1.5 s there.

**Tests.** `PassedStatementTest`, `SlowGatewayTest.otherNodesDescribeAndRunItsLoneWrites` and `SharedReadsTest.aSlowNodeAppliesOthersEntriesOnlyAsFarAsTheLastDefinition`. `OpenSlowNodeIssuesTest` has the expected failures: a debugger's breakpoints keep a slow node from applying anything. A lone `INSERT` was answered there, in one trial as a control. Nothing tests the network thread's starving, which is a matter of time.
