# The soak

Status: current

In short: telling a leak from noise, and what it found.

## The problem

A leak of a kilobyte a statement passes every test and stops a node in a month. `./tideline drill --soak 60` runs five nodes under queries of 14 shapes,
single-row inserts with load ids, tables that are made and dropped, cancels, and connections dropped in a query, a load or a handshake. It reads each
node from outside, sixty times: `/proc`, its folder, and `jcmd` for the live heap. The first third of the run is for warming up. No level may rise by
more than a fixed slack between the second third and the last, and no statement may fail.

## Telling a leak from noise

Our first version took its readings under load. The heap "after a collection" then ranged from 18 to 244 MB on one node within three minutes, since it held
whichever join was running, and the serial collector had left 28 MB of dead space dressed up as arrays. No slack could have been both passable and useful.
Now the clients pause for each reading and filler is subtracted. Successive readings differ by under 1 MB, except when the Raft log is cut, and the slack is 3 MB.
Each run keeps a histogram of live objects for each third, so a failure comes with the name of what grew.

## What it found

- **The chunk cache kept deleted files.** Between two histograms, a node's slots went from 5,270 to 8,725 while it held under 200 files. The cache has a limit, so
  this would have levelled off, at a cache full of nothing. Worse, a full cache stops preloading and admits a chunk only on its second use, so live data would
  have paid for every compaction. A file now leaves the cache when it is deleted.
- **Load ids**, by arithmetic more than by the gauges. Each was a string in two persistent trees, which we put at 250 bytes, kept for eight days on every
  node: about 900 MB at five writes a second. All but the newest 4,096 are now sorted 128-bit digests, 16 bytes each. A Bloom filter would be smaller, but its
  false positive would silently drop a write.
- **A doomed query took its neighbours with it.** A 20-minute run at 9d314d3 levelled off everywhere, but 7 operations ended in 53200, two of them plain counts. The query that
  the soak cancelled was a join with 2,400 matches for each row, and [one unit's matches must fit](../../../engine/docs/size-and-skew.md). When the cancel came late, it filled a worker's
  whole budget before it failed. We first blamed rows waiting on the gateway for a slow client, but the join ran on the workers. A unit's plain rows need
  four times their size to leave, so an attempt now fails as soon as it holds a quarter of the budget. The soak was wrong too, in asking that query never to fail. It now
  cancels one that fits, and runs the old one to its end beside the others, none of which may fail.

## What it cannot see

Load ids level off only after eight days. At the soak's pace they add about half a megabyte an hour, which is within the slack, and so is any other leak of under
9 MB an hour on a node. `LoadIdsTest` checks that they are forgotten. The soak imposes no faults, so it would miss a leak on a path that only a
failing node takes.
