# A restored view swapped its columns

Status: fixed

In short: a dump has no list of a view's columns.

2027-01-10. Found by an independent model review of drivers and dumps.

**How it showed.** `CREATE VIEW v (origin, destination) AS SELECT destination, origin` came back with the two swapped.

**Cause.** `pg_get_viewdef` gave the query as it was written.

**Fix.** If the query's own names differ, it is put into a subquery that names its outputs. Aliases on the outputs would change what an `ORDER BY` means. [Definitions are printed from their binding](../../decisions/access/definitions-are-printed-from-their-binding.md).

**Test.** `RestoredDefinitionsTest`.

**Cost.** None.

`PsqlTest.viewsCanBeListedAndDescribed` had expected the very text that loses a column's name. It now wants the new one, and the text as written where the names agree.
