# A new `max_statement_timeout` missed the next statement

Status: fixed

In short: the bound was read once, from a copy of the catalog that could be behind.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** A node was paused while the bound was set. The next statement there ran with none. Without a pause it showed once in eight tries.

**Cause.** The clock starts before the statement reads the catalog, which is what brings the node's copy up to date.

**Fix.** A statement asks for its timeout again every 50 ms, when it looks for a cancel.

**Not chosen.** Asking once more after the snapshot. A slow node hands its query to another, and takes no snapshot itself.

**Cost.** A new bound also reaches statements that are already running.

**Test.** `LateBoundTest`.
