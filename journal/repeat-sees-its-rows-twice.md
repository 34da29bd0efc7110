# A repeat saw its rows twice

2027-01-09

**How it showed.** An independent model review of known bugs repeated a block under its load id, and counted its rows before the `COMMIT`. Promise 32 had been weakened to allow the double count.
A block that stored a total of its rows got `23505` for it.

**Cause.** A statement read the saved rows and the block's own. Only the commit compared them.

**Tried, and undone.** Each read compared them too, and took the committed table if that had the block's very rows under its id.
That [hid the block's own rows](repeat-sees-none-of-its-own-rows.md) once the saved ones were deleted.

**Still open.** A checksum cannot say which rows are the saved ones, or whether they are still there. Nor can it show, between two writes, that some rows are a part of them.
Refusing the read would fail a repeat that promise 29 lets succeed.

**Tests.** `LoadIdRulesTest.aRepeatSeesItsRowsOnce` and `alsoBeforeItHasWrittenThemAll` are expected to fail. The drill's `BLOCK_READS` allows a repeat the second copy.
