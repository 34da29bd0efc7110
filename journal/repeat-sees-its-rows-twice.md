# A repeat saw its rows twice

2027-01-09

**How it showed.** An independent model review of known bugs repeated a block under its load id, and counted its rows before the `COMMIT`. Promise 32 had been weakened to allow the double count.
A block that stored a total of its rows got `23505` for it.

**Cause.** A statement read the saved rows and the block's own. Only the commit compared them.

**Fix.** `Load.seenOnce` compares them for each read too. If a table has the block's very rows under its id, the read takes the committed table. Such a block can save nothing, whatever it does next.

**Still open.** A read between two writes to one table sees the first twice. A checksum cannot show that some rows are a part of the saved ones, so they look just like other rows under a used id.
Hiding them anyway would keep such a block from seeing its own writes. Refusing the read would fail a repeat that promise 29 lets succeed. Neither was built.

**Tests.** `LoadIdRulesTest.aRepeatSeesItsRowsOnce`, and the drill's `BLOCK_READS`, which no longer allows a second copy. `alsoBeforeItHasWrittenThemAll` is expected to fail.

**Cost.** A few look-ups of the id for each query of a block that has written under one.
