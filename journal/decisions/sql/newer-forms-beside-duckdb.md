# The newer forms beside DuckDB

Status: current

In short: `to_number` and `levenshtein` were furthest behind, and are mended. Sketches still are.

`verify/bench/feature-times`, ten million rows, one node and DuckDB 1.5.6 on the same four cores. Builds and tests shared those cores, so only large ratios mean anything. No quiet machine was used.

| ms | Tideline | DuckDB |
|---|---|---|
| a function in SQL | 268 | 104 |
| `EXCLUDE CURRENT ROW` | 5,950 | 8,336 |
| `LATERAL VALUES` | 15,696 | 16,028 |
| a lateral `UNION ALL` | 832 | 4,563 |
| `levenshtein` | 11,465 | 2,421 |
| word boundaries | 1,473 | 2,303 |
| `to_number`, against a plain cast | 10,733 | 1,041 |
| `hll_sketch_agg`, against `approx_count_distinct` | 1,749 | 544 |

Afterwards `to_number` stopped working out its pattern's names for each row, and `levenshtein` stopped making three streams for each. The table is from before that.
A million pings in 5,000 boxes took 0.8 to 1.1 s. DuckDB's runs of it had not ended after four minutes, so the joins of places were not reached.
`LATERAL VALUES` is far slower than the `UNION ALL`, and is the next thing to look at.

## On a quiet machine
2027-01-10. One node and DuckDB on the same 16 cores; three runs of each build, in turn. Each change touches only its own row.

| ms | before | after | DuckDB | the change |
|---|---|---|---|---|
| `to_number` | 328, 370, 388 | 42, 54, 55 | 34 to 50 | It reads bytes into a long, with no string, builder or `BigDecimal` for a row. |
| `levenshtein` | 192, 202, 272 | 62, 63, 72 | 155 to 175 | Myers's bits for ASCII of up to 64 bytes. Eight bytes are matched at once, so it needs no table for a row. |
| a path in `JSONB` | 510, 538, 589 | 253, 308, 318 | 133 to 174 | The path is looked up once for a batch, and one of plain keys uses the masks that `->` has. |
| sketches | 171, 174, 177 | 125, 135, 176 | 23 to 31 | A byte for each register, in place of twelve. |

**A wrong guess.** Two fifths of the sketches' samples were at the fetch of a group's cells, and we expected that keeping them in the cache would close most of the gap. It gained a quarter, and nothing in the worst run.
What remains was not profiled. The likely cost is that each split writes out, and the merge reads back, 50 times 4,096 registers, which is about as many as it has rows. DuckDB's sketch is far smaller and less exact.

A million pings in 5,000 boxes took 46, 46 and 50 ms, against 18.8 to 30.3 s. DuckDB's runs used up the time allowed, so `ST_Covers` ran once (175 ms), `ST_DWithin` never, and `array_agg` once (255 against 254).

**Not mended.** `unnest` (1.8 to 2.3 times DuckDB's time) spends its samples in decoding packed arrays, which DuckDB holds flat. A function (2.3 to 2.7) is only its `CASE`, which gathers the rows of each branch.
`IN` under `OR` (2.5 to 2.7), `any_value` (1.7 to 1.9) and `LATERAL VALUES` (0.8 to 1.0, a product and a `CASE`) were not profiled.
