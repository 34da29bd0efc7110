# A rolling upgrade did not refuse a new type

Status: fixed

In short: revision 13 had grown in place after its release.

2027-01-10. An independent model review of upgrades ran `CREATE TYPE` among nodes of b35764360, and got `40003` in place of `55000`. Sources, enums, functions and sort keys had been added under the released numbers, and the tests' folder of revision 13 had been written again with them.

**Fix.** They are revision 14 and `WIRE` 18. The folder and a backup of revision 13 are now those that b35764360 itself wrote, with keys, identities, policies, an audit trail and a second disk.

**Test.** `FormatsTest`, against the shapes that b35764360 recorded, `OldFolderTest` and `BackupTest`.
