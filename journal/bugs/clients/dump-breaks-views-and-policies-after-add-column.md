# A dump broke views and policies after ADD COLUMN

Status: fixed

In short: an altered table was dumped as a subquery of all its old columns.

2027-01-10. Found by an independent model review of drivers and dumps.

**How it showed.** Readers with column grants got 42501, `to_jsonb(t)` lost a column, and `TABLE t` or `s.t.c` did not restore.

**Cause.** A subquery reads every column, and is no table.

**Fix.** [Definitions are printed from their binding](../../decisions/access/definitions-are-printed-from-their-binding.md).

**Test.** `RestoredDefinitionsTest`.

**Cost.** None.
