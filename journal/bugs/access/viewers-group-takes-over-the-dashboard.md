# A viewer's group took over the dashboard

Status: fixed

In short: Defaults and limits passed through a login.

2027-01-10. Found by an independent model review of the fixes to policies and dumps.

**How it showed.** After `GRANT ada TO dashboard`, the dashboard got the `search_path` and the connection limit of ada's group.

**Cause.** [The last fix](viewers-own-defaults-take-over-the-dashboard.md) took logins out of all that lies above a user, and left the groups above them.

**Fix.** The walk stops at a login, both upward and, to count a group's connections, downward.

**Test.** `PoliciesOnAClusterTest.soDoThoseOfHerGroups`.
