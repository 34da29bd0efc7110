# Erased rows stay in a node's memory

Status: fixed

In short: kept broadcasts and the planner's samples never expired, so deleted rows outlived `erase_within` in the heap.

2027-01-10. An independent model review joined a table of 5,000 rows once, and deleted them all under a bound of 30 s. After 90 s all were alive in every node's heap, as a kept broadcast, and 3,000 were in the gateway's sample too. No query could reach them.

Each cache had been left to think of erasure for itself. Both were already `Droppable`, which is what a node gives up when its heap is short. So now everything of that kind is also dropped with the kept states of joins, at every eighth of the bound. By default that is once in 21 hours.
A search for other such caches found the indexes of shapes and the last past catalog that was asked for, which are now `Droppable` too.

`StateExpiryTest` failed before the change. The review's script then found four values on each node, the least and greatest of each table. A heap dump led to the catalog's last 10,000 entries and to its list of recent inserts, which on a quiet cluster never roll over.
Both now forget what is five to six eighths old. Every reader of them already copes with a gap, as after a restart, and no snapshot is that old. The script then found none.
The first form forgot the latest entry too. On a cluster that had been idle for days, `AS OF` could then have missed the state just before a mistake, so that one stays.
