# DO NOTHING dropped a row whose key its block had freed

Status: fixed

In short: a replaced row that upkeep had moved was taken for another.

2027-01-10. Found by an independent model review of keys.

**How it showed.** A block's upsert gave a row another `UNIQUE` value. Upkeep rewrote the file. An insert of the freed value then did nothing, or got `23505`.

**Cause.** The replaced row was known by its place, and only under the key by which it was found.

**Fix.** Replacing a row frees all its keys, which are then never looked up.

**Test.** `WaitingInsertsTest.aKeyThatAnUpsertHasFreedStaysFreeWhenUpkeepMovesItsRow`.

**Cost.** None.

**Wrong guess.** Resolving all waiting statements anew after each change of the table would do too, but makes a long block quadratic.
