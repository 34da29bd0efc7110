# A commit needed the owner to save an identity

Status: fixed

In short: A block's own counter was saved as an ALTER by its last writer.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** Under `SET ROLE`, `COMMIT` got `42501`.

**Cause.** Internal work posed as the user's statement.

**Fix.** As for [an undropped table](undropped-table-draws-an-identity-value-again.md).

**Test.** `DefinitionRacesTest.aBlocksOwnCounterIsSavedWhoeverWritesLastAndWhateverBecomesOfTheTable`.
