# unnest, array_agg and IN under OR are slower than in DuckDB

Status: open

2027-01-10

**How it shows.** Each takes two to three times as long. `IN (SELECT ...)` under an `OR` is three joins.

**Still open.** [Outliers among features](../../decisions/operators/outliers-among-features.md) has the figures and the causes.
