# A restored policy showed every row after a rename

Status: fixed

In short: its names were respelled by their spelling, and not by what they meant.

2027-01-10. Found by an independent model review of drivers and dumps.

**How it showed.** `region IN (SELECT region FROM unnest(...) AS region)` was dumped as `area IN (SELECT shipments.area ...)`.

**Cause.** The listing guessed which names meant the policy's own table.

**Fix.** [Definitions are printed from their binding](../../decisions/access/definitions-are-printed-from-their-binding.md).

**Test.** `RestoredDefinitionsTest`.

**Cost.** None.
