# pg_dump leaves out partition keys and retention

2027-01-09. Open. The manual admitted it, and a model review of known bugs raised it again.

**How it shows.** A restored dump has every table's rows, but no partition keys, retention, foreign tables or aggregates.

**Cause.** pg_dump writes PostgreSQL's statements from what the catalog says, and those have no form for these things. The catalog leaves them out, so that a dump also loads into PostgreSQL.

**Tried.** Three forms that pg_dump could be made to write were run on PostgreSQL 15.

| form | outcome |
|---|---|
| `PARTITION BY HASH (a)` | The table takes no rows, since it has no partitions. |
| `WITH (partition_key = 'a')`, with or without a prefix | The table is not made. |
| `SECURITY LABEL FOR tideline` | It fails, and would come too late to give a table its key. |

The second could carry keys and retention between Tideline clusters, but needs new syntax, and would end the dumps to PostgreSQL that work now. Aggregates would need PostgreSQL's `SFUNC` form, and foreign tables their locations.

**Test.** `CatalogToolsTest.aDumpKeepsATablesPartitions`, which is expected to fail.
