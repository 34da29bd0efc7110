# An added column could not drop its default

Status: fixed

In short: PostgreSQL's order of actions refused what the last release took.

2027-01-10. Found by an independent model review of the fixes to definitions.

**How it showed.** `ALTER TABLE t ADD c int NOT NULL DEFAULT 0, ALTER c DROP DEFAULT` got `42703`.

**Cause.** All drops came before new columns.

**Fix.** Dropping the default, `NOT NULL` or identity of a column that is not there yet waits for the new columns. PostgreSQL refuses these, so nothing that it takes has changed.

**Test.** `DefinitionRacesTest.aNewColumnMayLoseWhatItWasAddedWith`.
