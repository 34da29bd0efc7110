# A small MERGE under two policies got 53200

Status: fixed

In short: each subquery of each check doubled the plan.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** Three rows, under two policies with two subqueries on ranges each, passed 16 MB of plan.

**Cause.** A subquery on a range reads the outer rows again. The new row was worked out after the first check had joined its subqueries, so later ones had to read all those too.

**Fix.** `RowPolicies.check` works the new row out first, binds all checks over those rows, and then filters.

**Test.** `policies.sql`, beside PostgreSQL.

**Cost.** None.
