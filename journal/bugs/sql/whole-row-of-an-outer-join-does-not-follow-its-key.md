# The whole row of an outer join did not follow its key

Status: fixed

In short: Its marker was no column of the table.

2027-01-10. Found by an independent model review of the fixes to definitions.

**How it showed.** `SELECT to_json(c), count(*) FROM o LEFT JOIN c ... GROUP BY c.id` got `42803`.

**Cause.** A padded whole row also reads the marker that tells it from a row of NULLs, which `KeyedColumns` did not know.

**Fix.** A marker follows each key that cannot be NULL on its side of the join. Letting it follow any key of its table would be wrong: a subquery may have padded the key already, and one group would become two.

**Test.** `keys.sql`, beside PostgreSQL.
