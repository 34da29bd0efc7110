# A new column kept a default that was dropped

Status: fixed

In short: a drop that had been put off ran before the set that was written ahead of it.

2027-01-10. An independent model review of [the fix that put such drops off](../sql/added-column-cannot-drop-its-default.md) ran `ADD c int, ALTER c SET DEFAULT 2, ALTER c DROP DEFAULT`, and later rows got 2. No release had it.

**Fix.** Such a drop runs last. If the statement also sets what it drops, it gets `42703`, as in PostgreSQL.

**Test.** `DefinitionRacesTest.aNewColumnMayLoseWhatItWasAddedWith`. It was not run without the fix, but the reviewer's script was.
