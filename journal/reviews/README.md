# Reviews by models

Generated: see [the journal](../README.md).

- [A cut log meets a longer one, and a repeat finds no rows](a-cut-log-meets-a-longer-one.md): a review under faults, with a false fork and a lost table.
- [Attacking restarts and transactions](attacking-restarts-and-transactions.md): an upgrade that lost writes, and one bit that stopped a cluster.
- [Attacking the frontiers](attacking-the-frontiers.md): no row left too soon, but tied rows were numbered twice after starting over, and three queries hung or stalled.
- [Auditing the new stages](auditing-the-new-stages.md): ties, recursions and writes under power loss, and tests that had been loosened.
- [Checking keys, sources and dashboards under faults](checking-keys-sources-and-dashboards-under-faults.md): no lost, doubled or wrong row, but the drill failed twice on availability, and one cause is open.
- [Checking the promises again](checking-the-promises-again.md): outside checks that were wrong, and two late answers on an overloaded machine.
- [Faults while tiling and upgrading](faults-while-tiling-and-upgrading.md): nothing lost or wrong, but a rolling upgrade hung a query, so `WIRE` is 4.
- [The first independent review](first-independent-review.md): what a fresh reader broke, what held, and what is still open.
- [A review of how files come in and go out](review-of-inputs.md): ten more ways in which `load` saved other rows, and why a line of totals stays a row.
- [Reviewing bundles, new rewrites and new kernels](reviewing-bundles-and-new-rewrites.md): the year of an infinite time failed in rows that nobody asked for.
- [Reviewing the tests that changed since 0171020f](reviewing-changed-tests.md): the new rules demanded the changes, but three had lost more than they needed to.
- [Reviewing deletes, deals and ALTER](reviewing-deletes-deals-and-alter.md): masks and moves held, but a block that copied and dropped undid others' writes.
- [A model's review of the changes since 0171020f](reviewing-disks-load-ids-and-one-process.md): an upgraded cluster held, and a copied folder did not.
- [Reviewing how data is kept](reviewing-how-data-is-kept.md): load ids, drains, lost receipts, and the drill on 48 nodes.
- [Reviewing the new kernels, types and rights](reviewing-kernels-types-and-rights.md): a cast of arrays that lost rows, and a size limit that told of hidden ones.
- [Reviewing key ranges, tiles and percentiles](reviewing-key-ranges-and-tiles.md): 17,000 right answers, a spill that doubled rows, and wide batches that halted nodes.
- [Reviewing moments, the parser and old views](reviewing-moments-and-the-parser.md): five zones beside PostgreSQL, and an ignored `DISTINCT`.
- [Reviewing reads that move, fresh scans and the scheduler](reviewing-reads-that-move.md): a proxy that gave the previous answer, and repeated a write.
- [Reviewing stored views, history and backups](reviewing-stored-views-and-history.md): a refresh that leaked, another that brought rows back, and blocks that history refused.
- [Runs under faults, up to 63e37806](runs-under-faults.md): every drill and check of the promises, with those that failed.
- [The second independent review](second-independent-review.md): random SQL under faults, one hang, and what is still open.
- [The third independent review](third-independent-review.md): minus zero, one inserted row that displaced three rules, and a full heap that looked roomy.
- [Trying functions, enums and erasure](trying-functions-enums-and-erasure.md): erased rows stayed in memory, a fresh view lent its owner's rights, and a test had been eased.
- [Trying keys, policies, shared commits and places](trying-keys-policies-and-places.md)
- [Trying moved disks, large deletes and the console](trying-moved-disks-large-deletes-and-the-console.md)
- [Trying sources, upgrades and the fixes to writes](trying-sources-upgrades-and-the-fixes-to-writes.md): nine independent model reviews made 46 finds, and 24 of them were in the day's own fixes or beside them.
- [What checked commits and two racks cost](what-checked-commits-cost.md)
- [What the fixes cost](what-the-fixes-cost.md)
- [What we had admitted, and what became of it](what-was-admitted.md)
