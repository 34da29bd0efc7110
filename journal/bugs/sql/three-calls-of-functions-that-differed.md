# Three calls of functions that differed from PostgreSQL's

Status: fixed

- `first_word(column)`, with the body `SELECT unnest(...)`, gave the least word. An array's order reached a `LIMIT` only if the plan beneath had one row, and a correlated plan has one for each outer row. That now counts as one. `(SELECT x FROM unnest(column) x LIMIT 1)` had the same fault.
- `INSERT INTO t SELECT next_k() ...` saved 4, 4, 4 where PostgreSQL saves 4, 5, 6: there a `VOLATILE` function sees its statement's earlier rows. It is refused.
- `(SELECT sum(f(outer.k)))` escaped the refusal of outer aggregates, because the body's use of its parameter counted as a read of the subquery's own rows.

Tests: `UserFunctionsTest.whatWouldDifferFromPostgresIsRefused`, and `rare-forms.sql`.
