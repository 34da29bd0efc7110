# A lone setval was not run again

Status: fixed

In short: It never knew that it was its whole transaction.

2027-01-10. Found by an independent model review of the fixes to definitions.

**How it showed.** Beside four inserting clients, two of three `SELECT setval(...)` got `40001`.

**Cause.** It is a step within a query, and only writes were told whether anything follows them.

**Fix.** A query is told too. If it makes just one call, that commits at once, runs again if it loses, and locks its table if it goes on losing. Its arguments are worked out once, as in PostgreSQL.
Several calls are a block, and can still get `40001`.

**Test.** `DefinitionRacesTest.aLoneSetvalIsRunAgain`.

**Wrong guess.** That a table's lock would hold the call up, and so make the race certain. No lock holds up a definition, so the test uses writers.
