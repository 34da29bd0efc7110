# Percentiles: rule most values out, and sort the rest

Status: current

In short: a sample and an exact count rule most values out.

*2027-01-05. It replaces the percentiles of [Windows from merges](windows-from-merges.md). The rules are in [Size and skew](../../../engine/docs/size-and-skew.md#percentiles).*

## The problem
A percentile was lowered to a count of equal values, a running total over them, and a MIN. If values hardly repeat, every one is hashed, shuffled, shuffled again by ranges,
sorted twice and put through a segment tree, to find one number. On 200 million readings `quartiles` took 70 s to DuckDB's 4.7. `EXPLAIN` showed a dozen steps that nobody had written.

## A step of its own
A percentile is now a call of an ordinary `Plan.Aggregate`, so rewrites, correlated subqueries, the checker and `EXPLAIN` needed almost nothing. A new kind of step would have
touched some twenty files and the proofs. The price is an aggregate with no accumulator, which code that merges states must ask about (`hasOneStatePerGroup`).

Its operator sorts by keys and value, and picks ranks. We had meant to select within each group instead, but did not build that: a sort by packed keys takes 10 to 15 ns a row, which is a quarter
of what `median_per_sensor` now costs, and it spills already.

## Few groups, or one
| | passes over the input | when the data misleads | built |
|---|---|---|---|
| shuffle by ranges, and sort only the range with the rank | one and an eighth, but every row is held and fetched | a larger sort | no |
| guess a bracket from a sample, and check it afterwards | one and an eighth | start over, which a query that has sent rows may be unable to do | no |
| a histogram of each value's leading bits | two | doubles around zero, or texts with a common start, fall in one bucket | no |
| **bounds from a sample, and then exact counts** | two and an eighth | a larger sort | yes |

A sample of some splits misleads easily: `shipment_id` rises with time, and so do splits. Counting first makes the bracket certain, so there is no second path to test.

The bounds are rows of keys and value, as for a sort. So nothing has to find the hot keys: a group that fills many ranges has most of them ruled out, and the small groups between two bounds
pass through. A group's first and last range are shared with its neighbours, so its size is not known exactly, and its brackets are wider by those two counts. Rows that equal a bound are only counted,
which deals with a value that is most of its group. Rows that are ruled out travel as one counted copy of a bound, so the last step is the ordinary operator.

## Many ranges, or several rounds
The first version (7f95089d) used thousands of ranges, and would have read the whole input again for a second round. In `LargeStateTest` the gateway then handled 448 kB, and the average node 149:
each piece sends a sample and a count for every range. Now (4e409082) a round has 250 ranges for one median, and what it leaves is shuffled, and is the next round's input. Each round costs a fiftieth of the last,
so four trillion values need five. The speed was the same at 20 million rows (313 and 312 ms).

## Measured
`./tideline bench large duckdb,gateway --scale 0.1`, on a machine that eight others were loading. Before is one cold run at eec923f, and after is the median of three, with that day's other changes in it.

| query | before, ms | after | DuckDB, in the two runs | all messages, MB | the gateway's, MB |
|---|---|---|---|---|---|
| `quartiles` | 5,958 | 454 | 314, 392 | 388 to 7.5 | 52 to 1.5 |
| `median_of_all` | 3,906 | 230 | 417, 363 | 544 to 12.5 | 67 to 0.2 |
| `median_per_sensor` | 2,688 (1,319 when warm) | 255 | 877, 1,089 | none | none |

Half of what is left of `quartiles`, apart from compiling, is the search among the bounds: it has two values, and so makes four passes.

## How we know that the tests can fail
With every range inside a group ruled out, 85 of 100 simulated seeds failed, and 2 of 1,000 fuzzed queries, of which 28 runs had brackets. `PercentilesTest` takes half its samples from other rows altogether.

`LargeStateTest` used to ask that no node handle twice its share of a percentile's bytes. So little travels now that the gateway's samples are most of it. It asks instead that no node handle half a byte for each row.

## Left undone
- Percentiles of different values, and other aggregates beside them, could share their passes.
- An input that is dear to make, such as a join, is made twice. Holding it would be cheaper only sometimes.
- Between 256 groups and a few for each core, a very large cluster is not kept busy, unless one group proves hot.
