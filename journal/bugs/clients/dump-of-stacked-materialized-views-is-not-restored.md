# A dump of stacked materialized views was not restored

Status: fixed

In short: a definition could not name a view that had no rows yet.

2027-01-10. Found by an independent model review of drivers and dumps.

**How it showed.** The restore stopped with 55000, before any rows.

**Cause.** Binding a name also looked for its rows.

**Fix.** Views, functions and policies are bound with such a view's columns alone. One above it is fresh just if it would be over a filled one.

**Test.** `RestoredDefinitionsTest`.

**Cost.** None.
