# An undropped table drew an identity value again

Status: fixed

In short: A block's own counter was saved as an ALTER, which a dropped table cannot take.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** Restart, insert and drop in one block, then `UNDROP`: 100 was drawn twice.

**Cause.** `Identities.save` passed over dropped tables.

**Fix.** The commit holds a `DrawIdentities` step, as any other draw is. That needs neither a live table nor an owner.

**Test.** `DefinitionRacesTest.aBlocksOwnCounterIsSavedWhoeverWritesLastAndWhateverBecomesOfTheTable`.
