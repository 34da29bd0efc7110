# A leaver's views stopped working for everyone

Status: fixed

In short: leaving took away the groups with whose rights her views read.

2027-01-10. Found by an independent model review of rights.

**How it showed.** Her views gave 42501, even to admins.

**Cause.** `DirectoryRules.follow` left a leaver in no linked group.

**Fix.** She keeps her last groups. She can run nothing, is not listed in them, her members do not inherit them, and they go if an admin takes her out of the directory.

**Test.** `CompanyLoginsTest.aLeaversViewsKeepTheRightsOfHerGroupsAndNobodyElseDoes`.

**Cost.** A component in revision 14. Those who left under an earlier release have no groups to keep.
