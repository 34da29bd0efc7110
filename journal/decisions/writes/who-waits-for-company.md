# Who waits for company

Status: current

In short: in one cell nobody does, and two entries may be under way; among several cells the stream still waits, to make fewer entries.

2027-01-10. This replaces the wait of [one stream for each table](one-stream-for-each-table.md#how-long-to-wait) below 32 nodes.

## The problem
On eight nodes, [the day's commits took three times as long](../../bugs/writes/commits-on-eight-nodes-are-slower.md) as before the stream.

**A wrong guess:** that a stall made a lone writer wait by mistake. The rule did as it was meant to. Writers that come at random, 30 a second, overlap all the time, so the stream always expected company, and held most groups for their whole 100 ms.
The mistake was the price. On 48 nodes an entry costs the cluster more processor time than its writers wait for it. On eight it costs little, and the same wait was paid.

## Each change alone
Five nodes shared four cores of a busy machine. One cluster took the three rules in turn, three times, with the same arrivals: 300 commits of 400 rows in 10 s, at random times, from eight connections. Then sixteen clients sent single rows flat out for 3 s.

| | wait for company | no wait, one entry at a time | **no wait, two at once** |
|---|--:|--:|--:|
| median, ms | 71, 63, 76 | 40, 37, 39 | 28, 28, 30 |
| p90 | 132, 127, 136 | 62, 56, 64 | 46, 51, 45 |
| p99 | 146, 147, 161 | 86, 75, 86 | 59, 71, 75 |
| entries in the log for each commit, upkeep's included | 0.39, 0.37, 0.36 | 0.90, 0.93, 0.89 | 1.07, 1.04, 1.07 |
| flat out: commits a second | 239, 325, 307 | 302, 318, 294 | 308, 223, 336 |
| and entries for each | 0.14 | 0.14 | 0.22 |

The middle column is the classic group commit. But an entry is a file and then the log, one after the other, so a commit that came just behind another waited for both. With two at once, one's file is written while the other is in the log.
Nothing had to change for that: two nodes could always stream one table, and the log judges each entry by itself.

## What is traded
At such rates a small cluster again makes an entry and a file for nearly every commit, as it did before the stream. That is almost three times as many as with the wait. Under load, commits still share.

| other option | verdict |
|---|---|
| No wait on any cluster | One rule in place of two. But on 48 nodes [a commit's cost](../catalog/bystanders-hear-once-a-second.md) is nearly all its entry's, and already misses its target. On 200, each file is [sliced for every cell](lending-slices.md), and commits were within their limit with the wait. |
| A wait that grows with the nodes | No step at 32, but a constant that nothing has measured, and the sizes that have been run would change. |
| Each gateway is its own stream, in one cell | No hop and no queue, but gateways would never share, and a slow one would ship its own files. |

These three verdicts are reasoning. So the line is where a cluster gets a second cell, and from there up nothing has changed.

## What stands in the way of 200 commits a second
One client's single rows on those five nodes reached 72 a second, after 3,000 commits. The target leaves 5 ms for each, and so does 50,000 rows a second in batches of 250.

| processor ms for a commit, on all five | Raft | files, on three | network | applying | gateway | stream | compilers |
|---|--:|--:|--:|--:|--:|--:|--:|
| | 6.3 | 5.3 | 4.7 | 1.7 | 1.3 | 1.1 | 7.4 |

The disk's own part, timed in a script, is 1.8 ms: 0.7 to create the file, 0.6 to sync it, 0.3 for its folder and 0.3 for the log. The rest is four rounds between nodes, one after another, each through several threads.
The profile is flat. The kernel has 39% of it, and its two largest entries, 14% together, are waking and switching threads. No Java method has 1%. So no local change would give three times the rate.
It needs [the rows in the log](../catalog/one-round-for-a-commit.md#not-built), and a log with fewer changes of thread than Ratis makes.

**A trap for measuring:** a node that only takes commits counts as idle, and rehearses queries for its first minutes. On four cores that took over 80 ms for each commit, and the same client got 25 to 30 a second.
It was left so, since a node under a steady feed would otherwise meet the morning's queries cold.
