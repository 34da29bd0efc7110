# Sharing the disks between long scans and short queries

Status: current

In short: a queue for each disk, chunks that scans share, and disks that are compared with their peers. Most of the gain came from things that the first design had not foreseen.

2027-01-10

## The problem
On [saturated disks](../project/a-benchmark-for-a-day-on-disk.md) a dashboard's p99 was 16 to 24 s, and eight like scans read 2.1 to 3.2 times one's bytes.
[A first try](../coordination/a-lane-for-short-queries.md) listed five places where short queries waited. [The manual](../../../cluster/docs/segments.md#sharing-the-disks) has today's rules.

## The steps
Each column adds to the one before. Each is **one run** of `bench day --on-disk --seed 6101` on 32 cores, with five more nodes running a check of shared scans on six of those cores.
The release's figures are from three earlier runs, so old and new were not timed alternately. The changes within a step were not measured apart. B also printed counters for each query.

| p99 in ms | 0171020f | A | B |
|---|--:|--:|--:|
| busy disks: dashboards | 16,464 to 23,769 | 4,155 | 2,262 |
| their median | 6,271 to 8,327 | 257 | 96 |
| busy disks: lookups | 3,425 to 6,606 | 361 | 278 |
| one disk slow: dashboards | 20,974 to 29,773 | 3,731 | 3,698 |
| one disk slow: lookups | 3,347 to 7,306 | 819 | 1,302 |
| eight like scans' reads over one's | 2.09 to 3.23 | 1.32 | 1.52 |
| busy disks: bytes read over needed | 1.14 to 1.26 | 1.04 | 1.01 |
| lone scans, % of the roofline | 89 to 91 | 94 | 98 |
| the same with a slow disk | 86 to 88 | 78 | 81 |

- **A:** a queue for each disk, shared chunks and a shared order, the cache's scales, a quarter of the seats, and relief of threads that wait for a disk.
- **B:** a disk is left to a short query between its reads; small reads go twelve at a time; a node is excused for its peers' waits; the whole share only beside other scans.
- **Since B (eaa99496), and not measured:** reading ahead within a task; grants; disks compared across nodes; the whole share for ordered scans too.

In that check, A and B gave a cached panel 18 and 19 ms beside eight scans, against 2,000 to 2,700. Its worst with all seats wanted was 157 and 2,622 ms, against 33 to 37 s.
Eight like scans read 1.13 and 0.86 of one's bytes, and 32 in a stream 14.3 and 11.8, against 20. A's lone scan was slowed by the day's loading, which spread its stream out.

The pause between a short query's reads was tried nearly alone, on five one-core nodes that shared four cores, with disks of 15 MB/s. Dashboards' p99 went from 1,898 to 1,118 ms, and lookups' median from 183 to 108.
Scans fell from 97 to 90% of the roofline. That is one run each.

## The choices
| question | chosen | not chosen, and why (reasoned, not run) |
|---|---|---|
| which query is short | Queries are compared: by bytes read at a disk, by bytes times stripes in the cache, by estimates for seats. | An eighth of the cache, as in the first try. A dashboard of 30 days is more than that in the benchmark, and a scan's first eighth evicts before it is known to be long. |
| how scans meet | A job that begins a morsel tells the others that want it. Each prefers what most want. | One circle for each disk. Scans have different dates and columns, and get their splits in portions, so they would go round at different speeds. |
| finding a chunk that another has | A counted loan | A weak reference. It would turn garbage into a cache of unknown size, and flatter the benchmark. |
| which disk is slow | The coordinator compares rates that its nodes measured in the same second or two. | A disk's own past: the system's cache and a throttle's bursts make that look ten times too fast. Comparing a node's own disks was built first, and does nothing for a node with one. |
| what a slow disk does | It refuses first attempts at their first miss. Its cached rows and its node's other disks stay in use, and a second attempt is never refused. | Ranking the node last, which loses all of that. |
| a throttle's stalls | Pause scans between a short query's reads. | Pacing scans just under the rate, as background transfers on networks do. It alone could bring short queries near their idle times, but it must keep probing for the rate. |

## What went wrong
- **A small queue is not a short wait.** Linux's throttle lets 100 ms of bytes through at once, and then nothing. So each of a dashboard's dependent reads waited for the next slice, and forty took four seconds.
- **Helping made it worse.** A node that waited for one read had its cached splits recalled or hedged to replicas that had to read them. In one small run, 115 of 156 short queries lost splits so. With the excuse, 30 of 481 did, at full size.
- **The slowest dashboards read nothing ahead.** They were whole partitions, in a job's first task or under a join's own scanner, with up to 156 reads in a row on one node.
- **Others took two seconds with four reads.** They came at the start of a phase, while eight scans made their first reads. From the code, those hold every grant meanwhile, or every spare thread of a small node. Both were mended, and neither was confirmed alone.
- **The whole share hurt lone scans with a slow disk,** since it then has to be recalled by halves. It is now given only where there is something to share.
- **The cache's test failed as in the first try.** The suspect was right: adding a column's page evicted whatever was oldest.
- **A job ran the first task in its queue before those that it held for others,** and so had no room left to follow them.
- **The simulated crowd seated 49 of at most 48** once claims were a few bytes longer. Slow gateways could take all 16 extra seats, and controllers that disagree add up to three. Slow gateways now leave an eighth for that.
- **Three more bytes in every report of progress** took a simulated shuffle with a stuttering node to 1.357 times its healthy time, against a limit of 1.35. A node with idle disks now adds nothing, and the figure is 1.30 again. So a few bytes move that test by more than its margin; why was not found.

## What is left
[Spacing the reads](spacing-a-disks-reads.md) has since dealt with the first and the third.

- A long scan's turn comes after every newer one's, so the oldest waits longest. The worst took 34 s where the median took 9.
- A scan whose order matters shares only what it was about to read, and others follow it only loosely.
- Upkeep's reads of whole files bypass the queue.
- A task's first miss still blocks its thread, and holds its grant.
- Scans that arrive one after another cannot read much under 11 times one's bytes in the check of 32: the disks are full until the last arrives, and the last few want every column.

## Measured in turn
2027-01-10. `bench day --on-disk --pin 0 --seed 7349`, three runs of each commit, alternately, on an idle machine of 32 cores. The two differ in much else, so no gain here belongs to one change. No request was wrong or failed.

| p99 in ms, or a ratio | 7e8f0d4c9 | a11ad38d8 |
|---|---|---|
| idle disks: dashboards | 77, 173, 77 | 67, 116, 85 |
| lookups | 95, 18, 49 | 24, 50, 33 |
| busy disks: dashboards | 18,789, 15,804, 17,793 | 393, 501, 507 |
| lookups | 6,272, 6,214, 7,604 | 397, 297, 301 |
| one slow disk: dashboards | 24,061, 24,197, 24,108 | 1,077, 1,029, 627 |
| lookups | 3,770, 6,639, 6,990 | 709, 2,361, 363 |
| scans, over the disks' time | 1.17, 1.17, 1.14 | 1.16, 1.16, 1.15 |
| bytes read over needed | 1.19, 1.15, 1.18 | 0.97, 1.08, 1.06 |
| eight like scans | 3.32, 3.95, 3.30 | 1.19, 1.64, 1.51 |

In the earlier run of eaa99496, a lone scan gave its first row after 0.13 s, 90% of its rows after 2.6 s, and ended after 2.8 s. On busy disks those were 0.07, 8.6 and 9.1 s.
