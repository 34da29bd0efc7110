# An Iceberg folder was read stale beside a version named by a bare UUID

2027-01-09

**How it showed.** Found by an independent model review of fixes to loads and foreign tables. It was a lead from the code, which a test confirmed.

**Cause.** Every such name was taken for a commit under way, but a catalog may commit it as it is.

**Fix.** It is passed over if it is half written, is no later than the last numbered version by their writers' clocks, or goes within five seconds. Otherwise the folder is refused.

**Test.** `OtherWritersTest`.

**Cost.** A query may wait for a rename. A writer that dies just before one leaves the table refused until the next commit, or until the file that the error names is deleted.
