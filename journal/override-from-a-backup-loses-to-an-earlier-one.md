# An override from a backup lost to an earlier override

2027-01-06

**How it showed.** Found by an independent tester of operations. A stopped cluster was backed up, and the override was later used twice. Then the backups were put back on three voters, which
were started with the override and acknowledged a write. When the other two started, their history won, and the three set that write aside. Or all five stopped with `FORKED`.

**Cause.** An era was one more than the latest that the overriding voters knew. The backups knew none, so they began era 1 again, beside voters in era 2.

**Tried on paper.** To let no voter set aside an era that the other history does not descend from. That forbids the way out of a fork, which does just that. The disks alone cannot
say which override came last: the same folders result from either order.

**Fix.** An era's number is at least the second at which its voter started, counted from 1970. It still follows every era that the voters know, so a wrong clock cannot turn one history back.

**Test.** `ForkTest.theLatestOverrideWinsThoughItBeganFromOlderDisks`. `ModuleOrderTest` now allows `Canvass` to read the clock.

**Cost.** Terms have sixteen digits after an override. If a clock was ahead at an earlier override, or is behind now, by more than the time between the two, the earlier one still wins, so
[the instructions](../docs/restarts.md#the-override) say to empty the other voters' catalogs too. Two overrides that knew nothing of each other used to stop the cluster as a fork; now the later wins.
