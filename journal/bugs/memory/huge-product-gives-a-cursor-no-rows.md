# A huge product gave a cursor no rows

Status: open

2027-01-09. Reproduced by an independent model review of the known issues. Mends what [an earlier fix](a-huge-product-fills-the-disks.md) left.

**How it showed.** `FETCH 5` from a product of 100,000 x 100,000 x 1,000 rows filled the room for spilling, and got 53200.

**Cause.** It ran on the workers, and none of a task's rows can leave before it ends. A join on the gateway could not pause for its client.

**Fix.** A huge product whose rows all go to the client runs on the gateway (`HugeProducts`). Its inputs wait in queues that can spill, and that hold the workers back. `ProductPacer` makes [a few pairs at a time](a-cursor-over-a-product-nearly-fills-a-small-heap.md) while the client keeps up.
It feeds both sides evenly, so the join keeps about the square root of the rows that it has given, and both tables may be of any size.

Running the query under ever larger `LIMIT`s would have served only until the rows sent were too many to remember.

**Tests.** The three of products in `UnforeseenSizesTest`.

**Cost.** Such a product's select list is worked out on one thread.

**Values that must differ, 2027-01-10.** A product whose condition has only `<>` is paced too, since nearly all pairs pass that. If under one in 32 of the first ten million do, it starts over on the workers.
Tests: `UnforeseenSizesTest.soDoesOneWhoseValuesMustDiffer` and `PacedProductsTest.aConditionThatProvesToDropNearlyAllPairsGoesToTheWorkers`.
The same trial would not serve for `<`: two whole batches of rising numbers may have no pair that passes, so the order of arrival would decide.

**Still open.** A join with any other condition stays on the workers, however many rows it makes. It may drop nearly all its pairs, and one thread would then take far longer than the cluster.

**A lead that did not show.** A review noted that such a product starts one input late even if it has seals or a recursion, which other products do not. `PacedProductsTest` multiplies eight such inputs by each other, and every answer is exact.
