# Counting a fresh view halted its gateway

Status: fixed

In short: A fresh materialized view put a copy of each shared text into its reader's plan.

2027-01-10. Found by an independent model review of the limits.

**How it showed.** `SELECT count(*)` from a view of 9,000 groups that shared texts of 128 KB halted a node of 1 GB.

**Cause.** [That of the dashboards](repeated-dashboard-halts-every-gateway.md), by way of `FreshViews`.

**Fix.** The same. The cache of views also counts its rows written out.

**Test.** `WideKeyedRowsTest.aFreshViewWhoseGroupsShareLongTextsIsRead`.

**Cost.** Such a view is worked out from its tables at each read.
