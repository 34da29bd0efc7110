# Tiles on disk

Status: current

In short: segments that grow with their partition, and where reading a key range from tiles beats partitioning it locally.

2027-01-05

## The problem
Two things fail at five billion rows in a partition. With at most 2^20 rows in a segment, 60 TB is 3.8 million segments or more. And a split that is a range of keys
needs a way to get its rows without reading everyone else's. Most filters are on time, so that pruning had to stay. [How it works now](../../../cluster/docs/tiles.md).

## Three ways to get a key range, on paper
Take one partition of five billion rows and a query that wants three columns: about 25 GB stored, and 120 GB decoded. A range is a 256th, or 20 million rows.

| | reads | writes | redoing one range elsewhere | first row |
|---|---|---|---|---|
| Filter the partition for each range | 256 x 25 GB | none | 25 GB | after a whole scan |
| Partition locally at query time, into piles | 25 GB, and the piles back | the piles, 50 GB or so, for each query; a node has four such partitions | a whole scan, 25 GB | after a whole scan |
| Tiles | 25 GB, and a stripe more for each range and segment, which its neighbour needs too | none | 100 to 150 MB, in reads of about 100 KB | after one range |

Piles work at that size, but they are a shuffle without the network, and a slow node's ranges cost a whole scan to take over. Only tiles make a range cheap to do twice, which is what
the main job needs. But the latest rows are never tiled, and tiles cost something. So the question was where each should apply.

## Which tiles
A stripe of 65,536 rows is the least that can be read and verified. Its share of the time multiplied by its share of the keys is fixed, so every layout only chooses a shape for it.

| | |
|---|---|
| The writer tiles | It sees a million rows of a partition at a time, which is 16 stripes. A 256th of that is a sixteenth of a read. |
| A tile is a segment | A stretch is then rewritten as many files at once. That needs a new catalog command, a key range in each segment's record and in its packed page, and pruning that knows of both. It would allow stretches of any size. |
| **A segment is a stretch, and holds all its tiles** | The catalog does not change. Many parts become one file, as compaction always had it, so its argument about crashes carries over. The index is a few bytes at the end of the segment's directory. A stretch can be no larger than a file: 2^25 rows and 512 MB. |

Only the last was built. Within a tile, rows stay in arrival order and not in that of their hashes. A tile is already smaller than a read, so a finer order would save no reading,
and it would take a sort where one pass of dealing does now, and widen every block of times.

A segment is at most a 32nd of its partition, so a week of 90 days touches at most (7 + 2 x 2.8) / 90 = 14% of it. A merge must triple the largest part. Together these mean that nothing is tiled below
100 million rows in a partition. Played out to five billion rows (`TilingPolicyTest`), the policy leaves 153 segments if they were loaded at once, each row rewritten once. If they came a million at a time it leaves 421,
each row rewritten 1.7 times on average. For 60 TB that is 122,000 to 337,000.

## Figures
All on a machine that others kept busy.

**Where tiles apply.** 330 million rows of a random key, a time and a value, in three partitions, on five pinned one-core nodes of 2 GB. The build was 64cf104d, for the tiled runs with lookups by tile added.
Each time is the second of two runs. Answers were the same, also when two nodes were killed in the middle of their merges.

| | piles alone | piles from tiles |
|---|---|---|
| `GROUP BY` the key, 30 million groups | 6.6 s, 29 s of CPU, 2.2 GB spilled | 4.3 s, 16 s of CPU, none spilled |
| `lag` by the key | 13.1 s, 54 s of CPU, 3.5 GB spilled | 6.3 s, 27 s of CPU, 0.24 GB written |
| one key, cold | 154 and 192 MB read | 19 and 25 MB |
| a day of 90, cold | 37 MB | 71 MB |
| a week, cold | 157 MB | 259 MB |
| one copy of the table | 1,944 MB in 420 segments | 2,184 MB in 120 |

The bytes read include whatever the scrub read meanwhile. Loading took 25 s either way, since tiling comes afterwards. It took 52 s with the two restarts, and wrote 8.8 GB: three copies and the scratch files.
At 1f82cd5a, giving each range's rows straight to the operators, with no piles, was slower even on tiles: 4.5 s against 2.4 to 3.7, and 8.1 against 5.8. Piles keep the operators' tables in the processor's cache.

**Where they do not.** The large benchmark at `--scale 0.2 --partitions 16` (five million rows in a partition) at 73e0401f, before and after forcing one stretch for each partition with `-Dtideline.stretches=1`:

| | untiled | tiled |
|---|---|---|
| `sessions`, `median_per_sensor`, `group_by_shipment`, `join_by_shipment` | 3.6, 1.9, 0.44, 0.73 s | 3.4, 1.8, 0.44, 0.56 s |
| the row `week` | 15.8% | 72% |
| bytes of the rows that were tiled | | 7% more |

The times differ by no more than the noise: two recursions of the mix, whose table was untouched, were a third faster in the second run too. At this size piles fit in memory, so tiles have little to save, and
stretches short enough for `week` would have two stripes each. By the 7%, tiled freight is about 1.16 times zstd Parquet, against a limit of 1.3.

**So both stay.** Piles serve every partition, and tiles narrow what each pass must read once a partition is large. Neither benchmark has a partition that large, so their loads, sizes and the mix do not change.

## Large files
Repair read a whole file into memory, and compaction decoded one. Now files are sent in parts straight from the disk, and synced as they arrive. A merge deals its rows into runs on the local disk, and encodes one stripe at a time.
It has its own thread, because repair must not wait a minute for it. On five nodes of 2 GB, 105 million rows forced into segments of up to 544 MB were tiled in 30 s, and a node that had lost two such files had them back within seconds.

## Wrong guesses
- **Lookups would not notice.** A key that follows time used to be found in a segment of a million rows, and now in one of 33 million. So a scan for listed keys reads only their tiles. For other keys that is a large gain.
- **A merge of at least three million rows, and at most a 32nd, would start at 100 million.** With parts of 786,000 rows, four were too few and five too many, and almost nothing was tiled. The least is now two million.
- **The row `week` measured the scan.** It read 26%, of more bytes than the table has. The cache's preloader was reading beside the query. It now waits while queries use the disk, and the row reads 15.8%.

## Still open
- A filter on an hour reads a whole stretch, which at five billion rows is 5 to 14 hours. Before, it read half an hour more than it asked for. Nothing lets a table opt out.
- A partition that is dealt over more than three nodes is not tiled, since no node has its neighbouring segments.
- The directory of the largest segment takes 370 KB of the cache, and a key range needs all of its partition's: about 55 MB.
