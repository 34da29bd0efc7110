# `status` failed on the last release's nodes

Status: fixed

In short: it read a new column, and stopped at the error.

2027-01-10. Found by an independent model review of upgrades.

**How it showed.** The manual has the new release installed while the old nodes still run. From then on `status` ended with `42703`, just when an operator wants to know that the cluster is healthy.

**Fix.** That part says `unknown`, as those for disks and the past already did.

**Test.** `StatusDuringAnUpgradeTest`, through a relay that hides the column.
