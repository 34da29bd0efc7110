# The dump of a `NUMERIC` column is not restored

2027-01-09. Found by a model while it tried types for `load --create`.

**How it shows.** pg_dump writes a stored average as `mean numeric`, and restoring that gets `0A000`.

**Cause.** `CREATE TABLE AS` makes such a column, but `CREATE TABLE` refuses it.

**Still open.** No fix was tried. Letting anyone declare the type would mend it, and is a new feature.

**Test.** `DumpsTest.aTableOfAveragesIsRestored` is expected to fail.
