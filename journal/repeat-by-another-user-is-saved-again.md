# A repeat by another user was saved again

2027-01-06

**How it showed.** Found by an independent check of the promises. If a load got `40003`, and a colleague sent the very same write under the same id from another login, its rows could be saved twice.
Promise 29 says that an id commits at most once, whoever sends it.

**Cause.** An id belongs to its user since [another user's id swallowed a load](user-without-role-swallows-a-load.md).

**Fix.** A write to a table that another user has written under the same id is refused with `55000`. The error says that a repeat is saved already, and that new rows need another id. That neither doubles nor drops.
It comes at the commit, so only a user who may write the table learns anything, and is not told who the other was. A user with no role writes no table, and so blocks nobody.

A commit leaves one more key for each table that it keeps, which belongs to no user (`LoadClaims`). The catalog checks it too, so of two that race one gets `40001`, and `55000` when it tries again.
Earlier builds would misread such a claim, so it waits for revision 5 on every node. The gateway therefore also looks among the keys of each other user. That finds ids from before the upgrade, unless their user has been dropped.

**Test.** `LoadIdScopeTest.anotherUsersWriteToTheSameTableIsRefused` and `LoadClaimsTest`. `anotherUsersWriteIsNoRepeat` had two users save to one table under one id. They now write two tables.

**Cost.** `REVISION` is 5, so there is no way back to the build before. A write under an id keeps two keys where it kept one, and one user alone has room for three sevenths as many loads as there is room for keys, not three quarters.
Its gateway searches the packs once for each user. Two users who choose the same id for different rows of one table were both saved, and the second is now refused. So a writer can block an id for a table, as it can drop that table.
While builds are mixed, an earlier gateway still saves such a write, and so do two that race.

**Still open.** The contract says that a repeat succeeds, and this one gets an error. To let it succeed, the catalog would have to tell a colleague's repeat from other rows under the same id. Equal words do not show that,
since a query may give other rows, and equal rows may be two deliveries. A wrong guess would drop acknowledged rows. `LoadIdScopeTest.theVerySameWriteIsARepeatWhoeverSendsIt` is expected to fail.
