# Relays hold small shuffles

Status: current

In short: a node with few partial states sends them to its relay, which holds the cell's, so the shuffle needs no combiners.

2027-01-10. This builds an option that [Shuffles in two hops](two-hop-shuffles.md) turned down, for short scans only.

## The problem
On 200 machines, the day's worst seconds each began with two or three shuffles in two hops. Most were small: their later stages had 5 to 50 ms of work in all. Yet combiners fetched from every node,
and so waited once more for the worst pause among 195. The planner cannot tell which are small, since without samples it takes a rare status for a sixth of the rows.

## Options
| option | verdict |
|---|---|
| Samples for every grouping | Not built. Planning is already a quarter of a query's time. |
| Start on the gateway, and start over if it is large | Not built. The largest would scan twice. |
| The gateway holds small pieces | Not built. It would save one more stage, but 200 small pieces with different keys are too much for one node. |
| **The relay holds them** | Each worker decides by its own piece. To the gateway the relay's piece is an ordinary one, so redos and hedges apply unchanged. |
| **Larger fetches of states** | For shuffles that stay in two hops. Fetches were sized by bytes in memory, so one of "80 KB" brought 20. |

A lost relay costs its cell's scan again, so only drafts that begin in a job's first half second are sent. A relay that has no room for the states drops them, and the gateway asks another.

## Figures
[The simulation](small-tables-stay-on-the-nodes.md#the-problem) is the same. One query at a time:

| query | before | larger fetches alone | relays hold, and reduce |
|---|---|---|---|
| top customers, of 8 MB of states | 1,105 packets, 64 ms | | 803 packets, 49 ms |
| top customers, of 34 MB | 3,778 packets, 72 ms | 1,297 packets, 127 ms | 946 packets, 112 ms |

The larger is slower when it is alone, since a relay takes in its cell's bytes by itself. In `DayTrafficTest`, larger fetches alone took a shuffle from 3,562 fetches to 1,533.

With those of the other entry and of [the tree](../planner/tree-or-shuffle.md#among-many-nodes), 222 of the day's queries made 949 fetches, against 33,095, and gave the same answers.
Under load, 280 queries came at 40 a second, and each node paused every 1.6 s, for 8 to 35 ms and one time in twenty for up to 200. A byte cost 9 ns to take in. Each line is one run:

| | median, 90%, 99%, ms | packets a query |
|---|--:|--:|
| before | 77, 242, 386 | 1,203 |
| small tables, the tree up to 330,000 states, larger fetches | 57, 134, 246 | 682 |
| the same, with the tree up to a million states | 54, 91, 175 | 636 |
| and relays hold, beside other changes of the same day | 54, 83, 150 | 605 |

## The wrong guess
That any node could reduce. Reducers all over the cluster each opened a connection to every relay, and `CoordinationCostTest` found 86 peers for the mean node, against its limit of 36. The relays now reduce what they hold.
The gateway coordinates that pass itself, so no relay both schedules and reduces it.

## What remains
A set that filters a second scan still takes two scans in series. Groupings by the partition key still wait for borrowed fresh files. A recursion gathers its edges from most nodes, in one stage.
