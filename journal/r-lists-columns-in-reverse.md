# R listed a table's columns in reverse

2027-01-09

**How it showed.** An independent model review of clients called `dbListFields`. A query of `information_schema.columns` did the same.

**Cause.** The query has no `ORDER BY`, and a join's chains began with the last row of each key.

**Fix.** `BuildSide` links each batch backwards. No order is promised, and rows of different batches still come latest first.

**Test.** `dbplyr.sh`, in `CatalogToolsTest`.

**Cost.** The same loop runs in the other direction.
