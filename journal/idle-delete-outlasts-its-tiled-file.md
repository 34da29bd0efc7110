# An idle delete outlasted the tiled file that had its rows

2027-01-09

**Who found it.** An independent model review of the known bugs, from the manual.

**How it showed.** A block deleted rows of a tiled segment, upkeep rewrote that, and the block stayed idle for half of `erase_within`. It then got `58000`.

**Cause.** Notes follow rows by number, a delete names them by position, and only the tiled file can translate. Erasure had deleted it.

**Fix.** The gateway translates within seconds of the rewrite, in the background (`RowNumbers`). To translate at each statement would have read a whole column of numbers for every small delete.

**Test.** `DeletesTest.anIdleDeleteOutlastsTheTiledFilesThatHadItsRows`.

**Cost.** An idle block holds the sets of rewritten segments twice. If the gateway itself is paused or cut off for all that time, the block still gets `58000`.
