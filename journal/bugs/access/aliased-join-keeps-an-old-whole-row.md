# A table in an aliased join kept its old whole row in a dump

Status: fixed

In short: the join now becomes the subquery, and the table stays a table.

2027-01-10. Found by the model that made the fix which left it open.

**How it showed.** A view reads `to_jsonb(a)` in the `ON` of `(a JOIN b ON ...) j`, and `a` later gains a column. The view saw it, and the view that a dump restores did not. So it was beneath a star over columns that share a name.

**Cause.** [The alias with a list of columns](../../decisions/access/definitions-are-printed-from-their-binding.md) would add the later column to those of `j`, so a subquery stood in for the table.

**Fix.** If the table's whole row is read, it gets its alias, and the join is printed as `(SELECT` its old columns `FROM (...)) j`. Where a column has no name that means only it, no such list can be written. The whole row is then printed as a column that does not exist, so the restore fails and says why, and a policy is printed as `false`.

**Wrong guess.** That a table is known by the very list of its columns. An alias with names makes a new list, which the generated test showed at once.

**Test.** `OpenCatalogIssuesTest.aPrintedViewHasTheWholeRowsThatTheViewHas` and `oneWhoseWholeRowCannotBeSpelledDoesNotRun`, and three forms in `RandomDefinitions`.
