# One stream for each table

Status: current

In short: small commits share a file and an entry on one node, which is only a short cut; the log settles each at most once.

2027-01-10. This replaces the shared entries of [the commit path](the-commit-path.md), and the writes that [a slow node](../coordination/a-slow-node-stands-aside.md) passed on.

## The problem
At 50 commits a second of 400 rows, each cost 48 nodes 43 ms of processor, 89 packets and 19 syncs. Nearly all of that is for the entry and the file, and not for the rows.
Commits shared an entry only if they met on one gateway, which at that rate they seldom do, and never a file. So every query also had 50 more files to read each second.

## When the stream's node falls silent
The gateway must go on in a fraction of a second, and cannot know whether its rows will still be saved.

| option | verdict |
|---|---|
| Tell the client `40003`, as a passed write did | A node that the client never chose would fail its write. |
| A lease on the stream, which a successor waits out | The gap is the lease, and it needs clocks or an entry for each renewal. |
| Send the same id to a second stream, and let the log take the first | Two attempts are then open. Every refusal, cancel and lack of replicas on one must be logged before the client hears of it, or the other might still save. |
| **Log a `Withdraw`, and then commit alone** | One more entry, only after a fault. One attempt is open at a time, and the second is the ordinary commit, unchanged. |

The catalog keeps the ids of saved and withdrawn members for 10,000 versions, as one array for each entry. A member names a version from before its id was known, so a check reads only the few entries since.

## When one member is refused
| option | verdict |
|---|---|
| Commit the file, with a mask over that member's rows | No second file. But rows that were never saved would lie in a listed file, in its statistics and in backups, and count as deleted. |
| **Refuse the entry, and write the file again** | The stream first tries each member on its own catalog, so this needs a race. |

The stream never tells a gateway why. It declines, and the gateway commits alone. So load ids' rules, rights and their messages exist once, and a stream whose catalog lags can only cost time.
A repeat under a load id is declined too, and costs what it did before.

## How long to wait
This now holds [only among several cells](who-waits-for-company.md).

| option | verdict |
|---|---|
| Only while an entry is under way | Nobody waits, but at 50 commits a second and 10 ms each, almost nothing is shared. |
| A fixed time | One client would get 10 commits a second. |
| Predict each session's next commit | One thread that takes a pool's connections in turn looks like many writers, and would wait for itself. |
| **For as many writers as have overlapped** | A lone writer cannot overlap itself. A wait that ends short halves the difference, so the count falls within a few entries. |

That alone would hold a client that commits flat out to the pace of slower company. So each commit says how long it may wait: eight times its session's rest since the last, and at most 100 ms.

The verdicts on the other options here are reasoning, but for the first, which was the earlier rule.

**A wrong guess:** that overlaps would soon reveal all writers. Four that took turns every 20 ms stayed in pairs, since a pair's entry ended before the third came. So after eight full groups the stream now waits for one more.

## Figures
Forty-eight nodes on 32 cores (AMD EPYC), with 50 commits a second of 400 rows from four connections, after 30 s of warming. Three runs each, in turn. The idle cluster's cost is taken off.
The code was colder than in the run that gave 43 ms, and the machine's share of its host varied.

| the stream alone, still in pairs | before | after |
|---|--:|--:|
| processor ms for a commit, in all | 99, 103, 86 | 75, 68, 62 |
| of that, in Raft | 17, 17, 14 | 9, 8, 8 |
| packets | 102, 101, 105 | 68, 67, 67 |
| a commit's median time, ms | 46, 46, 44 | 43, 37, 35 |
| one client's single rows a second, through a node beyond the first 45 | 19, 20, 21 | 52, 56, 65 |

The target was 16 ms. What is left is mostly on the nodes that have no part in the commit: about 1.1 ms each, of which 0.4 applies the entry, 0.2 is the network and 0.5 storage's chores.
Each of those runs a few times a second, so the compiler reaches it late: applying an entry took 0.8 ms after 300 entries, and 0.3 after 1,500.

Three small cuts followed, and were not timed apart: a leaf of the tree no longer wakes its network thread for an entry, the sweeper no longer walks all partitions after a small commit, and a lease is renewed every 4 s and not every 1.5.

## A driver's batches
Each row of a batch was bound from the start: 50 µs, of which a third went to proving twice that the stack had room. A transaction now remembers what its last prepared `INSERT`'s table came to, for the same state, user and search path.
That left 22 µs, in one process without a socket, on a busy machine. Joining one-row batches before their checksum, and parsing the search path once, came after that run.

## Lending slices: not built
This was wrong, and [they have been built since](lending-slices.md).

The plan was to send each cell only its partitions' rows of a fresh file. A slice has other row numbers, which masks and deletes go by, so those files and scans would still need the whole. So would a stand-in from another cell.
Someone must decode and encode each file once for each cell, while the first query waits. And the messages, one for each node and file, would stay.
Scanning a partition's few rows of a borrowed file takes about 1 µs, so 800 partitions of 20 files are 16 ms a query. The stream cuts the number of files by as much as it groups.
What slices would save is bytes: by arithmetic, 1.5 MB a second on each node at 20,000 rows a second. Measure that on many machines first.
