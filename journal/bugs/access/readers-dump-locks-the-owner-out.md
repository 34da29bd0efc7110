# A reader's dump locked the owner out

Status: open

In short: The owner now keeps its rights, but others' grants are still left out.

2027-01-10. Found by an independent model review of the fixes to policies and dumps.

**How it showed.** A login with only `SELECT` dumped a schema. After the restore, its owner and another grantee got `42501`.

**Cause.** Only an owner sees all of an object's grants. pg_dump took the owner's missing entry for a revocation.

**Fix.** Everyone who sees an object sees its owner's own grants.

**Still open.** Others' grants and default privileges stay hidden, so such a dump lacks them. PostgreSQL shows them to all, which here would tell every reader who has access to what.
The two tests below ask for opposites, so this is a choice and not a fault in the code. Showing them only to a dump would hide nothing, since a dump is any session with an empty search path. Failing such a dump would end backups that work. The secret was kept: what is left out only denies access.
Nor would a warning be seen: once pg_dump 15 has connected, it shows the server's notices only with `--verbose`. Of 28 that PostgreSQL sent it, it printed 5 without.

**Test.** `DefinitionRacesTest.aReaderSeesThatTheOwnerHasNotLostItsRights`, and `OpenCatalogIssuesTest.aReaderSeesTheGrantsThatADumpNeeds`, which is expected to fail.
