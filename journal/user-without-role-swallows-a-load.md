# Another user's load id swallowed a load

2027-01-05

**How it showed.** A user with no role changed its own password in a block under a guessable id. The real load under that id was then acknowledged, and saved
nothing.

**Cause.** The catalog kept one set of bare ids for all users and tables.

**Fix.** The catalog keeps a key for each thing that a transaction wrote: the id, the user's id, the thing's name and, for a table, its id after the commit
(`LoadScope`). A transaction whose keys are all known is a repeat, one with none is saved, and one with some is refused with `55000`. The gateway skips a
repeat's statements as before, but judges the last case only at the commit, since `ROLLBACK TO` may take a table out again. The catalog judges it too, for two
that race.

The scope travels inside the commit's load id, between zero characters. A new component would have needed revision 2, and so would have left the bug in place
for as long as any node is down after an upgrade.

**Test.** `LoadIdScopeTest`. `OldFolderTest` repeats old ids.

**Cost.** 16 bytes for each further table of a transaction. Since one statement can name thousands, a transaction under an id may change at most
20,000 things.
Nothing records who saved an id before the upgrade, or where, so for its last eight days such an id
still makes any write a repeat; the alternative was to save true repeats twice.

**Still open.** That last point cannot be mended: the old catalog holds only a digest of the id, so a true repeat and another user's write look the same.
`LoadIdScopeTest.anIdFromBeforeTheUpgradeCoversNoOtherUsersWrite` shows it.
