# One account of which nodes and links half work

Status: current

In short: each node gossips its own symptoms, and all draw the same verdicts from them. A link is cut if a full-sized probe stays unanswered while witnesses keep hearing the node.

2027-01-10.

## The problem
In a model's review of faults on real nodes, a gateway that was cut from three peers, or lost only full-sized packets, said that it was well and kept every seat. A query of 0.06 s took 23 s elsewhere. With two racks cut apart, every shuffle found the cut anew, in 4 s. Three slow nodes of nine counted as none, since the limit was a quarter. And the two ends of a cut link kept calling each other down.

## The account
`Symptoms` is a node's own word: a slow processor, a slow or failed disk, and the nodes that it cannot reach. `ClusterHealth` turns all of those into verdicts. It is a pure function, so nodes agree as soon as their gossip does.

| reader | what it does |
|---|---|
| seats | A gateway that is cut off shares the slow gateways' seats. |
| shipping | No file goes over a cut link, or to a slow disk, while another node will do. |
| scans and hedging | A node that is slow, cut off or out of reach is the last resort. |
| shuffles | Only nodes that reach all others reduce. |
| the catalog | An impaired leader yields by itself, and to a voter that is not. Elections rank it last. A proposal skips a cut link, and a far node an impaired parent. |
| keys' locks, kept dashboards | Their keeper is a node that all gateways reach. |
| spills, system tables | They ask no node behind a cut link. |
| handover | A gateway that is cut off moves its reads. If it reaches nobody, it refuses statements. |
| `/ready`, `status`, the console, metrics | They name the part. |

## Seats need no verdict
Naming a link takes about four seconds, and one cut link makes no node cut off. So seats have a rule of their own, which acts at once.

| option | |
|---|---|
| A seat is a lease that processor time renews | Not built. A task reports its time with its pieces, so a healthy long join would look idle, and overload would let a crowd in. |
| A stranded query gives up its seat | Not built. The sick gateway would be given a seat for each new query, and all would go on at once when the link healed. |
| A stranded query fills a seat only for its own gateway | Chosen. The query already knew that it was stranded. At most twice the seats are excused, since a lost partition strands queries everywhere. |

On nine real nodes, with one cut from three and its stuck queries in the seats, a query through another node waited 2 ms for its seat. That was before the links were named. Once they were, the stuck queries moved to other nodes, and ended.

## How to tell a cut link from a busy node
| option | |
|---|---|
| A timeout on a probe | Not built. Under overload a network thread took over 12 s to answer, so no timeout is both quick and safe. |
| The kernel's count of retransmissions | Not built. It is the best sign of a lossy wire, but only on Linux, and no drill without privileges could cause it. |
| Pad the gossip's pings | Not built. One lost packet holds up its whole connection, so the node would look dead, and could not say why. |
| A probe on its own connection, judged against witnesses | Chosen (`LinkWatch`). |

A busy or paused node answers the probe and the witness in the same turn of its network thread. So a probe that outlasts four later answers to witnesses is no sign of either. In `LinkWatchTest`, twenty simulated hours of delays and pauses name no link, and cuts are named within 9.5 s. Twice, nine real nodes on three or four cores were overloaded for minutes, until requests timed out, and named none.

Up to 45 nodes, each probes one peer in every tick. We first did that among neighbours in large clusters too. It would have added a third to a node's connections, so there a link is probed only once work has failed on it. That is not timed.

## Who is to blame
A node is cut off if most of those that it cannot reach have lost at most half as many links. One link, or two racks, is then nobody's fault, and no node fails `/ready` for it. A node that is cut off calls no other down.

## Sparing a node is not naming it
On 200 machines of one core that shared their hosts, nodes called themselves slow about 70 times in a run of the working day. A few came up again and again, and most verdicts ended after their least time, two seconds. Sparing such a node costs little, but nobody should be called for it. So a node says `BRIEF` at once and `LASTING` after four seconds of signs. Only the second is named in `status` and the metrics, costs a seat among the voters, or ends a reign early. `/ready` still follows the first, since it steers clients.

With three voters slow, every read and write waited for one. The leader now replaces one of them with a well node.

## A starting node
It used to say that it was up, and then hold its clients while it read 256 MB of its files. Now it reads them first, and answers `57P03` meanwhile. It holds clients only while it tells its neighbours. It offers copies that others lack afterwards. We feared that others would end the upload of a node that they still took to be long gone.

After a restart of all 200 machines, the voters needed 20 s to replay 3,800 entries. That was only about 4 s of processor time: the thread had under a quarter of its one core, beside the compiler, the warm-ups and the network. A snapshot after so much time spent applying, and not only after 8,192 entries, would bound it. That is not built.

## Finding all silent nodes at once
A write could wait a second for the paused leader, and then another for a paused replica. Work that has waited 100 to 150 ms now has its node ping all peers, at most once a second, so both waits overlap.

## What failed
The first build was one change of 73 files, and was never run against the older tests of faults. It was not merged.

- **It named five links of six, and never the last.** Witnesses behind a cut link were left out, and for the last link there were no others. Small messages may still pass such a link, so they now only come last.
- **Commits between cut racks rose from 40 ms to 251.** The two ends no longer called each other down. Shipping prefers any node of a third rack that is up to a second copy in one rack, so it waited for each node behind the cut in turn. It now asks whether a node is within reach.
- **The same mistake was in eight more places,** found by reading each use of `isUp`. Through a gateway that was cut from two nodes of seven, three of ten tables' keyed inserts took 1.6 to 1.8 s, and three system tables over 2 s. Now the worst took 0.3 and 0.5 s, on a busy machine.
- **Halving the trials' warm-up spoiled them.** The first fault met a backlog of half a minute. A warm-up that begins at a fifth of the rate takes 24 s and leaves none.

## Numbers
Nine nodes in three racks shared eight cores, each in a network namespace. They got 20 queries and 8 commits a second, and each fault lasted 15 s. These are single runs, before and after all of the above. Times are p50/p99 in ms, for clients of unharmed nodes. With 100 commits in a trial, p99 is the second worst, so it shows the fault's first moment.

| fault | reads before | after | commits before | after |
|---|--:|--:|--:|--:|
| none | 18/36 | 20/43 | 28/41 | 29/44 |
| a slow node | 18/39 | 18/36 | 27/130 | 27/129 |
| a slow voter | 19/55 | 18/37 | 28/131 | 28/126 |
| a slow leader | 21/76 | 20/49 | 37/429 | 35/457 |
| the leader, a voter and another slow | 86/1,276 | 52/338 | 81/3,505 | 38/705 |
| three voters slow | 74/329 | 78/149 | 573/4,231 | 378/1,478 |
| the leader's syncs take 1.5 s | 18/46 | 18/38 | 30/1,350 | 30/993 |
| the leader and a voter paused | 18/44 | 17/51 | 31/1,070 | 30/1,048 |
| a voter cut from the leader | 18/40 | 18/46 | 28/41 | 27/64 |
| a voter cut from three nodes | 20/61 | 18/100 | 28/303 | 30/66 |
| its own clients | 3,205/10,017 | 24/3,804 | 46/664 | 40/703 |
| a node loses full-sized packets | 22/165 | 21/67 | 34/78 | 33/63 |
| two racks cut apart | 23/113 | 23/87 | 211/415 | 33/157 |

The node that lost packets answered its own clients after 3 to 6 s or not within 10 s. It now refuses most in 2 to 4 ms, but those that came in the first seconds still waited.

### Three runs of each, in turn
The same rig, a little later, with the slow majority's replacement and with other work on commits and on the catalog's spread. Each cell has the least and the greatest of three.

| fault | | before | after | named after, s |
|---|---|--:|--:|--:|
| a slow voter | commits' p99 | 49 to 126 | 37 to 42 | 4.3 |
| a slow leader | commits' p99 | 449 to 1,015 | 304 to 362 | 4.3 |
| the leader's syncs take 1.5 s | commits' p99 | 1,137 to 1,386 | 1,024 to 1,472 | 6.2 to 7.4 |
| two racks cut apart | commits' p50 | 130 to 200 | 29 to 37 | 2.5 to 2.9 |
| | commits' p99 | 276 to 553 | 109 to 493 | |
| two stalls, then the leader and a voter paused | longest gap in writes, s | 1.1 to 1.2 | 1.1 | |
| three voters slow for 25 s, one the leader | reads' p50 | 44 to 54 | 22 to 24 | 4.3 |
| | commits' p50 | 268 to 292 | 32 to 33 | |
| | longest gap in writes, s | 0.7 to 1.1 | **1.3 to 6.2** | |
| a node loses full-sized packets | others' reads, p99 | 63 to 147 | 55 to 66 | **not in 13** |
| | its own reads, p50 | 42 to 2,850 | **7,800 to 8,115** | |

## What stands in the way
- **A slow leader's first moment.** It needs two stops to know, and then hands over in turns of 5 ms. A follower could stand as soon as it hears the verdict, which would save only the second part.
- **The gap of 6.2 s** began about a second into the fault, before any voter could be replaced. The hand-over needs a slow voter's vote. Its logs were not kept. [What was found later](../../bugs/catalog/three-slow-voters-stop-writes.md).
- **Lost packets were named in the first table's run, and in none of the later three.** This is a guess from reading: nodes now fetch a second's entries at once from any peer, which is too large for the link and holds up the connection that gossip and witnesses share. The node then seems down, and no witness can vouch for it. So witnesses now have a connection that carries only small messages. On seven nodes, in single runs, the last of six links was named after 4.5 s before those fetches, after 12 s with them, and after 3.8 s with that connection. [It holds on nine too](../../bugs/coordination/lost-large-packets-go-unnamed.md). The drill drops single messages and not packets, so it cannot show this.
- **One slow node in each of three racks** gave scans a median of 50 to 75 ms, against 19. Probably some partition then has only slow holders.

## What is not merged
A query's scheduler still finds stutters and silences of milliseconds itself (`NodeHealth`, `LinkProbes`), the queue still judges late reports, and a small commit late replicas. They read the account, but do not feed it. Gossip is too slow for them: they must act within one short request.
Followers still time their leader, for slowness too slight to show in its own word. A write that is not fresh still waits for a slow home, since a stand-in's copy would have to be moved.
`status` names a slow node, but stays `HEALTHY`: on a shared machine nodes take turns at it, and a rolling restart would never end.
