# `down` lost the last audit entries

Status: fixed

In short: the nodes that stopped last found no three replicas.

2027-01-10. Found by an independent model review of the operator's tools.

**How it showed.** An orderly stop of five nodes lost up to 20 of 20 finished queries' entries, with no `lost` row.

**Cause.** A node with nothing to save ended at once. A node that had a long statement was killed after three seconds, before it had tried to save.

**Fix.** From the moment that it is told to stop, a node keeps all that waits in `unsaved-audit/`, without constants. It still tries to save, and its next start saves what is left.
Both use a load id that is a hash of the entries, since in a full stop the commit's answer is easily lost.

**Not chosen.** A load id for every batch: 200 nodes would take three million a day. So a batch in doubt may still be there twice. Nor does a running node keep its entries on disk, which would be a sync for each statement. PostgreSQL's log is not synced either.

**Cost.** Two syncs and one load id for each stop.

**Test.** `AuditTest.aNodeThatCannotSaveAsItStopsDoesSoOnceAfterItsStart`.
