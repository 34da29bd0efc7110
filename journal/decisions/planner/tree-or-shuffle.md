# Merging groups: up the tree, or through a shuffle

Status: current

In short: how many groups the gateway should merge itself.

## The problem
Partial groups can go to the gateway, merged on the way by any relays, or be shuffled to reducers. The first needs no extra round and lets rows leave early. The
second divides the merging among the nodes.

## What was measured
16 one-core nodes (so the tree has one level), 100 million rows, on a machine whose other cores were busy. Median ms to final in three alternating runs of ten:

| query | groups | all to the gateway (a8ce68c) | shuffled |
|---|---|---|---|
| max_by_depot | 50,000, all of them returned | 62, 68, 60 | 46, 63, 69 |
| top_customers | 200,000, of which 20 returned | 142, 151, 125 | 99, 90, 101 |
| count_distinct | pairs of carrier and customer | 300, 223, 307 | 65, 78, 84 |

At 50,000 groups they tie, since the gateway has to send every row to the client anyway. Above that the shuffle wins by more and more.

## The choice
The gateway merges up to 8,192 estimated groups, and whatever can leave early for as long as that fits. The rest is shuffled. The limit is well below the tie because
the gateway's work grows with the number of senders and a reducer's does not, and because a wrong guess costs a few milliseconds one way and hundreds the other.

## The wrong guess
In `first-version`, top_customers went to the gateway by accident. A segment holds a few thousand of the 200,000 customers, each many times, and the estimate took
that for a small set shared by all segments. The sign was in the processor times: the gateway was 97% busy and the others 65%. Only a thousand values or fewer are
now taken to be shared.

## Among many nodes
Above 32 nodes a shuffle is two more stages, and relays share the merging. So up to 125,000 groups go up the tree, if their states are small and neither a relay nor the gateway would get over a million.
That counts every core's pieces, so long scans and large nodes still shuffle. On [200 simulated nodes](../coordination/small-tables-stay-on-the-nodes.md#the-problem), one query at a time:

| query | shuffled | up the tree |
|---|---|---|
| extremes of 3,800 depots, estimated at 50,000 | 1,009 packets, 65 ms | 611 packets, 40 ms |
| the top depots of 50,000, over two weeks | 5,822 packets, 70 ms | 659 packets, 154 ms |

The second is the worst case, and slower when it is alone: a relay takes in 3.5 MB, and the gateway 3. [Under load](../coordination/relays-hold-small-shuffles.md#figures) a limit that shuffles it had the worse tail, 246 ms against 175.

A relay used to report every 16 ms, each time with nearly all groups. It now waits up to 100 ms once it has 64 KB. In `DayTrafficTest`, with nodes that finish in turn, the gateway gets 26 KB in place of 101.
