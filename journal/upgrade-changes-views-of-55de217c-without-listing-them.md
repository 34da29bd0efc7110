# An upgrade changed views of 55de217c without listing them

2027-01-09. Found by an independent model review of the fixes to names and arrays. Partly open.

**How it showed.** A view that called a user's aggregate as `pg_catalog.name(...)` went to the built-in of that name, and gave other rows with no error.
Views with `FETCH FIRST (NULL) ROWS WITH TIES`, with an output such as `coalesce(proallargtypes, proargtypes::oid[])`, or with `GROUPING` of an enclosing query's column failed.
`system.old_views` listed none. A new view of that `coalesce` could be made, but not read.

**Cause.** Those fixes changed what SQL means, but views kept the dialect's number, so none was translated.

**Fix.** New views have dialect 5. The translation of every earlier one takes `pg_catalog` off the calls of the aggregates that the view recorded.
A flag for the binder would not do, since translations themselves write `pg_catalog.name` for a built-in.
A stored view may keep its NULL count. `CREATE VIEW` refuses an output that its readers would.

**Still open.** A view of 55de217c with that `coalesce` or `GROUPING` gets `0A000`, and is listed with no problem.
The cure is to bind such views on trial, as earlier dialects are. That was not attempted: `Trial` uses the old grammar and a reduced namespace, and could condemn views that work.

**Test.** `ViewUpgradeTest` and `StoredViewsTest`. `UnlistedViewsTest` is expected to fail.

**Cost.** A new dialect number, with no change of shape. Each node lexes each view of 55de217c once more, and `system.old_views` has a row for it.
