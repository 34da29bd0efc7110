# A lost file of the audit trail stopped every backup

Status: fixed

In short: no statement could name the trail's table, not even `SALVAGE`.

2027-01-10. Found by an independent model review of the operator's tools.

**How it showed.** One flipped byte in a single process. `BACKUP` and `system.audit` gave `58000` until the entries expired, here for 400 days.

**Cause.** The stored table has a name that no statement resolves, so that nobody can edit it. A backup needs every segment.

**Fix.** `SALVAGE TABLE system.audit` works, for admins as ever. It gives up only what no node can read, and adds a `lost` row for each segment, which is kept as long as its entries would have been.

**Not chosen.** A backup that leaves out what it cannot read. It would pass for whole.

**Limit.** The `lost` row is a commit of its own, just after. A crash between the two loses it.

**Test.** `OneProcessTest.aLostFileOfTheAuditTrailCanBeGivenUpAndTheTrailSaysSo`.
