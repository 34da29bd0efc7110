# A huge product fills the disks, though its client wants few rows

2027-01-05. Fixed for small tables, and **open** if one is large.

**How it shows.** A cursor over a product of billions of rows gets none. The workers write until the disks have only their last gigabyte, and the query gets 53200.
A `LIMIT` on the product spares the disks, but each task still makes all its rows: `LIMIT 5` over 100,000 x 1,000 x 1,000 rows gave none in 8 s. A `LIMIT` on each large table avoids it.

**Cause.** A task's rows leave only when it ends. A product of small tables began on the gateway, but [moved to the workers](what-a-busy-machine-showed.md#a-product-that-filled-the-disk) for either of two reasons:
it had sent too many rows to remember while its joins might still grow, or an inner product reached the next join before that one's other table had, and so had to be kept.

**Fix.** A product cannot grow once one input has ended, or if both are certainly small, so sent rows no longer move it. A large inner product starts only after the next join's other input has ended, or after two seconds.

**Tests.** `NoWayBackTest.aProductOfSmallTablesStaysOnTheGateway`, and `aProductDoesNotWaitForALatePartitionOfItsLastTable` for the two seconds.

**Cost.** A round trip for each table of such a product.

**Still open.** A product with a table of over 20,000 rows may be planned on the workers from the start. One of small tables may still move there if a table is over two seconds late, or the query has a recursion or a seal.
`UnforeseenSizesTest.aProductWithALargeTableGivesItsFirstRows` is expected to fail. The cure is to cut a task whose output keeps growing, which was not tried.
Keeping all products on the gateway would not do, since a join there cannot pause for its client: rows that are left unread get 53200 once they take a quarter of the disk.
