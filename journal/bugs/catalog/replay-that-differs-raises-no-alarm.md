# A replay that differed raised no alarm

Status: fixed

In short: the bookmark's hash was compared only if the replay happened to end at its version.

2027-01-10. Noticed when two changed rules [undid a committed block](../catalog/upgrade-takes-back-a-committed-migration.md) during an upgrade, in silence.

**Cause.** The chain of hashes covers which entries were refused. But a `Lineage` knows only the leader of an earlier version, and a start always logs something new before anyone looks at the bookmark.

**Fix.** A copy compares the hash as it makes the bookmark's version, from its own log or from a peer's entries. One leadership logs one sequence, so the same leader with another hash can only be another verdict.
The copy stops short of that version. The node exits alone, and is not marked as forked, since the earlier release can go on from its log.

**Not chosen.** A digest of the state. It would have to be the same in every release, whose records grow, and no existing bookmark has one.

**Left.** A rule that keeps its verdict and changes its effect is noticed only once a later verdict differs. Nor are the entries after the bookmark checked, which after a crash is two seconds old at most. A planned stop saves it after the node's last statement.

**Cost.** One comparison for each entry.

**Tests.** `ForkTest.aReplayThatGivesAnotherCatalogStopsTheNode` and `LocalCatalogTest.aCopyStopsShortOfAVersionThatItOnceSawWithAnotherHash`. Both failed before, as did `ClusterCommandsTest.aNodeThatIsStoppedSavesItsBookmark`.
