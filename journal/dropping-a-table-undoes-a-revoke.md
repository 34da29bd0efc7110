# Dropping a table undid a REVOKE

2027-01-09. Found by an independent model review of access rights.

**How it showed.** A `REPEATABLE READ` block was refused a table after a `REVOKE`, and could read it again once it was dropped. So too for views and schemas.

**Cause.** The check against the latest catalog was skipped for what that no longer had.

**Fix.** [`LatestGrants`](revoked-schema-usage-does-not-reach-an-open-block.md) refuses all but admins where it cannot tell.

**Cost.** Such a block cannot read what has been dropped since.

**Test.** `RevokesInBlocksTest.aLaterStatementIsRefused`.
