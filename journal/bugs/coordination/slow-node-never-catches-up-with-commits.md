# A slow node never catches up with commits

Status: open

In short: lone writes and definitions go to a helper, on a thread of their own, and the case holds; what must stay on the node still waits.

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

**What made the case hold.** Thread dumps and a count of messages showed three more causes.
- The network thread got 7 ms a second and needed more, but only 3% of its work was for the node's own clients. They now have [a thread of their own](../../decisions/coordination/a-thread-for-handovers.md).
- A node that misses its pings is called down, and so no longer slow. Every read of the catalog then asked it again, and brought it entries. Voters that are down are now spared too. And a copy of a commit goes to a node that was only late before it goes to a slow one.
- A `COPY` that began just before the verdict stayed for good. It is now cancelled at its next wait, and begins again on a helper (`Departure`). A `Withdraw` can be given up once the stream's verdict has come, and the read after a commit applies nothing more.

Lone definitions are now passed on too.

| the case, on four cores of a machine with a load of 100 to 300: worst, in s | `COPY` | lookup |
|---|---|---|
| before | 44 | 27 |
| with the last two mends, in 24 s of the same load | 14 | 7.4 |
| and the thread | 5.9, 4.9, 5.2 | 1.6, 1.2, 1.2 |
| that, without others' commits | 0.6, 0.6, 0.9 | 0.3, 0.4, 0.3 |

In a run that listed each `COPY`, the worst was the one under way as the fault began. The others took 0.5 to 1.3 s.

**Cost.** A thread on each node. Each `COPY` that may be alone copies its first megabyte once more. A write that leaves has a row with `57014` in the audit trail, and counts as a failed write in the metrics.

**Still open.** A block's `UPDATE`, upsert or definition, a write with `RETURNING`, a change to users and a large `COPY` wait for the copy. So does a write whose own entry may be in the log already. Applying an entry is no cheaper. A young collection takes 1.5 s there.

**Tests.** `DepartureTest`, `PassedStatementTest`, `LaggingCopyTest`, `TransportTest.handoversPassWhileTheNetworkThreadsAreBusy`, `SlowGatewayTest.otherNodesDescribeAndRunItsLoneWrites`, and cases of `SharedReadsTest`, `QuorumReadsTest` and `SharedCommitsTest`. In `OpenSlowNodeIssuesTest` a debugger's breakpoints keep a slow node from applying anything. It has the expected failures, and a definition that is answered.
