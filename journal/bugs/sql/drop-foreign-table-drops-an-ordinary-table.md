# DROP FOREIGN TABLE dropped an ordinary table

Status: fixed

In short: The grammar read the word FOREIGN, and threw it away.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** A script's opening `DROP FOREIGN TABLE IF EXISTS` dropped a loaded table with its rows.

**Cause.** Two forms led to one statement, which had no kind.

**Fix.** `DROP`, `ALTER` and `COMMENT` carry the kind that they name. `DROP TABLE` still takes a foreign table, and `ALTER VIEW` a materialized one, since that worked and loses nothing. A pass through the whole grammar found these too:

| word | now |
|---|---|
| `MATERIALIZED` in `ALTER` and `COMMENT` | `42809` for a plain view |
| a foreign key's `NOT VALID` and `NOT ENFORCED` | kept, listed and dumped |
| `CASCADE` and `RESTRICT` on a referenced key | as in PostgreSQL, by the catalog's own rule (`ReleaseKey`) |
| `RESTRICT` on a referenced table or column | `2BP01`. With neither word the foreign key goes, as the manual has always said. |
| the types in `DROP` and `ALTER AGGREGATE` | must match |
| the first of two like options of a user, an identity or a table | refused |
| `SESSION_USER` in `ALTER USER ... PASSWORD` | the login, and not the role that it has set |

Left, since they change no answer: `ONLY`, `CONCURRENTLY`, `NO INHERIT`, an index's order, `CACHE`, and hints to PostgreSQL's planner.

**Test.** `constraints.sql`, `StatementsTest.refuses`, `CreateAggregateTest` and `DefinitionRacesTest.aUsersOptionsAreAllHeeded`.
