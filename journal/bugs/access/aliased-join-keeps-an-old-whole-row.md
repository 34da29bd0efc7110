# A table in an aliased join keeps its old whole row in a dump

Status: open

In short: There it is printed as a subquery of its old columns.

2027-01-10. Found by the model that made the fix which left it open.

**How it showed.** A view reads `to_jsonb(a)` in the `ON` of `(a JOIN b ON ...) j`, and `a` later gains a column. The view sees it, and the view that a dump restores does not. So it is beneath a star over columns that share a name.

**Cause.** [The alias with a list of columns](../../decisions/access/definitions-are-printed-from-their-binding.md) would add the later column to those of `j`, so a subquery stands in.

**Not tried.** The join's alias needs a list of columns of its own, and its stars writing out.

**Test.** `OpenCatalogIssuesTest.aPrintedViewHasTheWholeRowsThatTheViewHas`, which is expected to fail.
