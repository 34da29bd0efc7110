# The second independent review

Status: current

In short: random SQL under faults, one hang, and what is still open.

Someone who had written none of Tideline attacked what came after the [first review](first-independent-review.md): outer joins' early matches,
extremes and sorts released by bounds, semi joins in passes, spilling, steps that move off the gateway, hot keys, spread recursion, brief sums,
the DISTINCT bitmap, dictionaries with repeats, hedging and the soft cache. It took a quarter of an hour on a busy machine.

## How
- **Reading**, for wrong or repeated early rows, double counts, a false "final" and hangs.
- **Random SQL under the simulation's faults.** A throwaway generator nested outer, semi and anti joins, groupings, set operations, sorts and recursions
  up to three deep. Each query met four seeds, two with little memory, and DuckDB gave the answers. That made 93,000 scenarios of three concurrent runs each.
- **20,000 new seeds** each for `SimulationTest` and `LittleMemoryTest`.
- **Six real one-core nodes of 1 GB, against DuckDB.** 37 queries over 1.5 million rows, with values on both sides of the brief sums' limits, a hot key,
  all-NULL segments, and more strings than a dictionary in transit will hash. Each ran plain and at `task_failure_rate` 0.3, and then twice more in both ways
  while nodes were paused or killed 72 times.

## What was found
| fault | cause | now |
|---|---|---|
| **A hang.** Spread recursions never ended on a gateway that was 20 times slow and held the last copy of a partition | each looks at its waves every 10 ms, on the strand, which goes ahead of scans; the looks took the whole core, so the scans that they waited for never ran | a look first waits its turn in the ordinary queue. `SpreadRecursionTest` has the case, which fails without the fix |

It was seen only in the simulation, where every turn on that node costs 10–20 ms. A real look is far cheaper, so a real node would need many more recursions at once.

## Still open
The first two, and the nested `IN` below, were [taken up later](../decisions/coordination/failing-disks-under-queries.md).

- **`LittleMemoryTest` fails at one of the new seeds** (`-DfirstSeed=7003405 -Dseeds=1`). A sort's spilled block was damaged on the gateway, and the query failed with 58000
  instead of recomputing it. The error is explicit and [documented](../../engine/docs/size-and-skew.md): a sort starts over only once, and only if no row has left.
  But the test demands an answer, and the rows could be made again. Neither the system nor the test was changed.
- **A spread recursion on a column that is not the partition key is chatty**, since every wave goes to every site. Six random scenarios passed the simulation's
  cap of 20,000 messages a node. With the cap lifted in a scratch copy, all six ended exactly, after 110,000–190,000 messages and 17–63 simulated seconds.
  Three were also run without the fix above: they took about as long, and two stayed under the cap, with 16% and 24% fewer messages.
- The strand's priority is still absolute. Any new timer that posts to it could starve scans in the same way.

## What held
No run gave a wrong, missing or repeated row, or a false "final". All 222 answers from the real nodes were exact, as were extremes and sorts of booleans, dates, decimals and the ends of BIGINT.
The code that was read compares strings by their bytes, or uses equal codes only as a shortcut, and segments remove repeats when written. So repeats in a dictionary do no harm.
Hedging and the soft cache showed no fault, but the cache was only read: no test was aimed at the collector clearing it.

The join on 1 KB keys that killed a node in the first review was tried again, on half the rows and half the memory, with keys of 300–2,000 bytes, alone and two at once.
Two runs were exact, nine gave 53200, and no node died. That does not prove it cured, since its cause was never traced.

The wrong guess was that a left join's last pass would lose matches for rows that had also matched earlier. `Stage` gives the last matches and the padding a pass each.

## The tests that were checked
- `CreateAggregateFaultTest` is strict: it demands exactly the keys that the reachable partitions prove, worked out without the engine, none from the unproved aggregate, and 58000.
- `ScanOrderTest` is fair, and its bar is modest: over a quarter of the days must have left when three quarters of the work is handed out. The unordered scan gave none. It does not check which days those are.
- The changes to the simulation, acceptance, drill and catalog tests were read, chiefly the lines that they removed. **No limit, timing, workload or seed of a fault test had been loosened.**
  The catalog's disk tests only moved to `DamagedDiskTest`. A constant in `SpreadRecursionTest` followed the system's own, and is still tested from both sides.
  `StatementsTest` now cancels an endless aggregate rather than an endless stream of rows, so it no longer cancels in the middle of sending.
- `Arrival`'s 16 MB for each node, down from 1 GB, is stricter: a random plan that ends in 53200 fails the test. `SortKey` among the checker's imports is plan data, and no logic of the certifier.
- The drill's search for a snapshot that explains an answer now tries only a subset of its earlier candidates, so it accepts nothing new.

## A third look, at the last rules
The rules in [waiting less](../decisions/streaming/waiting-less.md) came after this review, and had one of their own, in the simulation only: 95 new queries against DuckDB, in 5,035 scenarios of random faults and 9,595 runs with
partitions held back. It found no wrong or repeated row, false "final" or hang. Two queries with a nested or correlated `IN` as a value can pass the simulation's cap of 20,000 messages a node, as they
could before those rules; with the cap raised in a scratch copy they end exactly. That is still open.
