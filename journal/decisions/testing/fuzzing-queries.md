# Fuzzing queries

Status: current

In short: an exact reference, shrunken nodes, five bugs, and the planted ones that it missed.

The first random queries ran on tables of 40 rows. Those never leave the gateway, so they tested the binder and little else. They also compared doubles
to twelve digits, which would hide a sum that is rounded twice, and they avoided ties. `QueryFuzzTest` replaces them. Its figures are in [docs/sql.md](../../../verify/acceptance/README.md#the-query-fuzzer).

## Choices

**Teach the reference, and allow no tolerance.** We differ from PostgreSQL on purpose in `sum` and `avg`. A tolerance would excuse that in an output, but not
in a `HAVING` or a join key. So `reference.sql` gives PostgreSQL aggregates of the same names, which turn each double into its exact decimal and round once.
The same text then goes to both servers, and the answers must be equal. Only variances are rounded first, to two places.

**Queries that cannot fail.** Whether a failing row is reached depends on the plan, so one side's error proves nothing. Rather than skip those, the grammar
has small and wide numbers, and does arithmetic only where it cannot overflow. Then any error is a mismatch. A separate family does fail, on a row that every
plan must reach, and comes with a second query that lists the rows that may precede the error.

**Shrink the nodes, not grow the tables.** PostgreSQL may run a subquery once for each row, so most tables must be small. Each node of the five gets other
thresholds through `-Dtideline.sizes`, and a query's gateway decides its layout. To count what really happened, `system.queries` gained `tactics`.

**Early rows need no check of their own.** A row on the wire is never taken back, so a wrong early row is an extra row in the answer.
The client is `StreamingClient`, since the JDBC driver drops the rows that came before an error.

## What it found

| bug | effect |
|---|---|
| A sum of `REAL`s was rounded to a double and then again. | A wrong last digit: 16777216 for 16777218. |
| The parts of a correlated aggregate with `DISTINCT`s were joined as a product. | `53200` on 240 rows. |
| `FROM ((a) UNION (b) ORDER BY 1) t` did not parse, nor the same in `WITH`. | `42601` |
| The edge of a `RANGE` frame overflowed beside the largest `BIGINT`s. | `22003` |
| A `GROUP BY` key with a constant in it was not recognised in an `IN` list. | `42803` |

Each is now a line of `sql/fuzzed.sql`. It also met a refusal that the documents did not list: in a recursive term, a subquery correlated by more than equalities.

One mismatch was PostgreSQL 15's. `SELECT DISTINCT k FROM (VALUES (0), (0), (1)) v (k) WHERE k = 0 GROUP BY ROLLUP (k) ORDER BY 1` loses its total row there.
It is now given `coalesce(k)` for such keys. Another was the generator's: a chain of joins on booleans that really was too large, so it now guesses sizes more warily.

Seed 701263 (2027-01-06) was PostgreSQL 15's too. On 15.18 alone, with 1, 2 and 3 in `z`, `SELECT * FROM (SELECT id AS c1, id AS c2, count(*) FROM z GROUP BY ROLLUP (1, 2)) whole ORDER BY 2`
gives `c2` as 1, NULL, 2, NULL, 3, NULL, NULL. Its plan sorts only beneath the grouping, as if the two keys were still equal. The `OFFSET 0` that the generator puts there does not prevent that, so this mismatch can come again.

## Can it fail?

We expected the bugs to be in the newest streaming rules and rewrites. None was, which could also have meant that the fuzzer was blind there.
In 12,000 queries at about `0b2f588` it ran 831 of the 832 lines of `plan.rewrite`, 401 of 408 in `plan.certify` and 1,050 of 1,079 in `dataflow.layout` (JaCoCo).
But lines that run are not lines that are tested. We planted bugs, one at a time, and counted mismatches in 3,000 queries, which differed from bug to bug:

| planted bug | at first | with the clustered table |
|---|---|---|
| A sum's margin allows for one unmerged row of each segment. | 0 | 1 |
| A sort releases a row that an unmerged one could tie with. | 0 | 19 |
| A range seal includes its upper end. | 8 | 10 |
| The ledger merges a piece that repeats a unit. | | 39 |
| Statistics overlook a single NULL. | | 3 |
| Grouping before a join treats a left join as inner. | | 7 |
| Tables with different numbers of partitions count as co-partitioned. | 1 | 0, and 6 in 12,000 |
| Sums of sums of doubles are fused, and so rounded once too few. | | 0 in 12,000; then 3 |

The first two misses showed that the seals by bounds seldom had anything to release early: they want a clustered column, the sort's without NULLs, and compaction
merges a partition's loads. Hence the `events` table, whose columns all move with its partition key. The last needed a shape of its own, `sumsOfSums`, which came after the long run.
The low counts say that the sample in CI is only a smoke test.

## What it does not reach
Relays and combiners, which need 32 nodes. A sort that resumes, since no spill file is lost. Parameters, `random()`, and analysts' own aggregates.
Other tests cover those. Nodes do not crash here either: that is [the drill](the-drill.md).

Reuse was out of reach too, until `tideline.fewestRowsKept` [let small splits keep their results](fuzzing-the-new-rewrites.md).
