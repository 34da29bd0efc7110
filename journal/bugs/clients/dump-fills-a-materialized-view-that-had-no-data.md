# A dump filled a materialized view that had no data

Status: fixed

In short: `relispopulated` was always true.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** A view `WITH NO DATA` gave rows after a restore.

**Cause.** The catalog's listing had a constant.

**Fix.** It says whether the view has rows.

**Test.** `RestoredDefinitionsTest`.

**Cost.** None.
