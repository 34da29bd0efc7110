# Arrays and JSON are texts

2027-01-08

## The problem
A value had one of four layouts: a long, a double, two longs, or a text. Segments, shuffles, spills, hashes and every operator switch over them.

## The decisions
**No new layout.** `TIME` is a long, and a `UUID` two. `BYTEA`, arrays, records and JSON are texts, so they were stored, shuffled, spilled and pruned from the first hour.

| option for arrays | |
|---|---|
| Offsets and a vector of elements, as in DuckDB | The fastest to read, and a new case in every operator and in the segment format. |
| PostgreSQL's text | It neither sorts nor compares as the array does. |
| **Elements end to end, each in a form that sorts** (`PackedArray`) | Chosen. Arrays sort as their bytes do, and joining two joins their bytes. |

**`array_agg` is `string_agg` of arrays of one element**, as is `json_agg`. So it has the laws that were proved for a bag of rows, and no order of arrival shows.

**A `JSONB` is its canonical text.** A binary form with offsets would find a key without a scan, but needs a conversion for each value that is sent, and the scan is not what most time goes on.
`JsonbPath` follows a whole chain of keys in one pass, with simdjson's masks. A library's parser was not used, since a lookup must build nothing.

**A function that returns rows returns their array**, and one step, `Unnest`, spreads it. The checker treats that as an inner join. It has no frontier, so a grouping above it waits.

## Measured
Ten million rows, the best of a few runs, on three shared cores: five nodes of one core each, against DuckDB 2.0 with three threads. Runs differed by up to a third.

| ms | at first | now | DuckDB |
|---|---|---|---|
TABLE

**Still over twice DuckDB's time** is everything that walks an array, since each element's length is a branch that is hard to foresee. A layout of its own is the cure. `array_agg` also sorts each group, which DuckDB does not.

## What went wrong
- A function of one column is worked out once for each entry of its dictionary. A dictionary may hold an empty entry for its NULLs, which is no JSON. Only types whose empty text is a value are now treated so.
- Nested functions that return rows were first spread from the outside in. PostgreSQL starts from the innermost.
