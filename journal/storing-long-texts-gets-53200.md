# CREATE TABLE AS of long texts got 53200

2027-01-05.

**How it showed.** Storing 40,000 rows of 16 KB in two partitions failed on idle nodes of 2 GB.

**Cause.** There were three, each of which showed once the one before was mended.
- A sort put its texts together in an array that grew by doubling. That took up to four times their bytes, and it was charged for two.
- Even an array of the exact size, over 300 MB, found no room in the heap, since it cannot span generations.
- `SegmentMaker` looked at its size only after each 4,096 rows, and did not count the copies that encoding makes of a stripe.

**Fix.** Large texts are put together in an array of about their size. A sort is charged five times for texts beyond 16 MB, so its runs are shorter. `SegmentMaker` takes long
rows a slice at a time, and counts those of over a kilobyte four times.

**Tests.** `LongRowsTest` and `SegmentMakerTest`.

**Cost.** Sorts of much text spill sooner. Tables of long rows begin with smaller segments.

**What remains.** The worker's heap still peaks at about 1,500 MB of 1,719. On a very busy machine the same statement got 53200 in one run of five. The cause was not traced, and no test shows it at will.
