# One keeper for each dashboard

Status: current

In short: from 32 nodes up, one node keeps a repeated grouping's merged states, and merges in the commits since; no reader ever waits for the first states.

2027-01-10

## The problem
Workers keep their splits' states, but a repeat still visits every node. On 48 nodes that cost 94 ms of processor against 117 without the states, and on 1,000 a repeated dashboard took as long as a new query.
The same query as a fresh materialized view cost 25. In a model of the day, 75% of dashboards repeat a text of the last five minutes, but only 5% on the same gateway.

## Who runs what
| option | verdict |
|---|---|
| Each gateway keeps states, as for views | One repeat in fifteen would find them. |
| Hand the whole read to the keeper, as a slow gateway does | Every new query would pay for a relay, and all readers of a popular panel would be planned on one node. |
| The keeper only stores, and gateways read the commits since | It needs no queries of its own, but nobody would bring an idle panel up to date. |
| **The gateway asks for the groups of its snapshot** | It has bound the plan under the reader's rights, and finishes it. The keeper knows no users, and a miss costs one small call. |

The keeper does not need the reader's snapshot. Two counts for each table tell its rows from any others, and every node knows the recent inserts. The price is that a join of two tables that have both grown, or of one with itself, starts over.

## The first states
Having the second reader run the plan of states, as a view's reader does, would save one run. But a `DISTINCT` or a threshold would then stop streaming, against its label, and a grouping that proved too large would be run twice while its reader waited.
So the keeper runs it beside the readers. Only runs that have ended count, so a query that its user cancels is never run in secret.

## While commits arrive
The commits since are read from their own small files, which upkeep would delete in seconds. Five minutes of them are thousands of files, so the states must be brought up to date meanwhile.
Doing so for every panel would cost more than it saves: by the day's traffic, a thousand panels every ten seconds are a hundred small queries a second, for 25 dashboards. So a panel is refreshed only until that has cost as much as one run since it was last wanted.
That is about 20 s on eight nodes, and the whole five minutes on 200. These figures are arithmetic.

## A step costs by its files
**A wrong guess:** that a step costs 15 ms, whatever it reads. It opens each commit's own file, while the query finds the same rows in a few merged ones.
Five nodes shared four busy cores, with two million rows. One panel was asked after so many commits of 400 rows, five times each way.

| median ms; processor ms | 2 commits | 30 | 120 |
|---|--:|--:|--:|
| the query | 44; 64 | 72; 86 | 64; 101 |
| the keeper | 22; 22 | 35; 52 | 82; 116 |
| the keeper, with a limit on files | 18; 20 | 49; 65 | 91; 119 |

So a file adds 0.5 ms, and here the keeper loses from about 80. Ten seconds of the day on eight nodes are 250 files, [now that small clusters do not gather commits](../writes/who-waits-for-company.md).

The limit, in 777260c88, let a step read only as many files as one run's processor time would pay for. It showed no gain, and was taken back.
The likely reason is that a keeper knows the cost only of a panel's first runs, which are cold and find no states on the workers.

## Not in one cell
Keepers were what made the day on eight nodes slower than the last release's. These are three alternating runs of 018104339 on a quiet machine of 32 cores, with every answer right:

    ./tideline bench day --pin 0 --rows 20000000 --seconds 26 --seed 60413 --phases warm,events

| ms | ad hoc: p99 | dashboards: median; p99 | commits: p99 |
|---|--:|--:|--:|
| all panels refreshed after 10 s | 283, 214, 481 | 22, 17, 21; 297, 198, 431 | 142, 110, 115 |
| a tenth of them each second | 151, 122, 108 | 18, 18, 17; 121, 112, 158 | 60, 52, 53 |
| **no keepers** | 80, 76, 82 | 16, 16, 16; 65, 75, 65 | 38, 40, 41 |

All panels fall behind at the same commit, so all were refreshed in the same second, and the slowest queries came in one bunch. Taking turns ends that, and stays for large clusters, where it has not been timed.
But even the dashboards' median is better with no keepers. Among eight nodes a query's fixed cost is small, and workers keep their segments' states anyway. With no events the keepers had shown no gain there either.
So a cluster of one cell has none, unless `-Dtideline.keepersInOneCell=true` is set, as `KeptDashboardsTest` does.

**Wrong guesses:** that the compilers made the bunches, and that a limit on files would end them. We had measured keepers only by what a kept panel gains, and never by what the other queries pay. That is still unknown on 200 machines, where commits are gathered into far fewer files.

## Not done
- A dashboard that lists rows, or has over 10,000 groups, still visits every node.
- A table that loses rows with every commit, as under upserts, gains nothing. Its states are made after 2, 8, 32, 128 and then every 256 runs.
