# A query fails if its gateway's own disk does (open)

2027-01-05. What [One node that could not spill](one-bad-disk-fails-large-queries.md) leaves.

**How it shows.** Every replica is up and the other disks have room, and yet:
- a step that can only run on the gateway, such as a sort above an unordered `LIMIT`, gets 53200 if it outgrows memory and that node cannot spill;
- a query gets 58000 if the gateway's spill file is damaged, and held rows that waited for the client, or rows from beneath such a `LIMIT`.

It also gets 58000 if a worker is lost while the gateway is partway through 32 MB of identical rows or of partial states. None gives a wrong answer, and the query can be run again through another node.

**Cause.** A gateway spills only to its own disk, and keeps one copy. It can start over only if it can tell which rows the client has had.

**Why it is open.** The cure is to spill to other nodes. That was not tried.

**Tests.** `OpenLimitsTest.aLargeSortOutlastsAGatewayThatCannotSpill` and `aCursorOutlastsDamageToItsUnreadRows`, both expected to fail. The lost worker has none.
