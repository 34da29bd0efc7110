# A viewer's own defaults took over the dashboard

Status: fixed

In short: Every role above a login counted as its group, and anyone may set her own defaults.

2027-01-10. Found by an independent model review of rights.

**How it showed.** After `GRANT ada TO dashboard`, ada set her own `search_path`. The dashboard's write for another viewer then went into her table. Her `CONNECTION LIMIT` shut the dashboard out.

**Cause.** `Users.defaultsOf` and `limitsOver` took in every role that the login may act for.

**Fix.** Defaults and limits pass only from groups, which have no password and are no person of the directory's. A default that a user set for herself is stored as such, and never passes on.

**Test.** `PoliciesOnAClusterTest.aViewersDefaultsAndLimitsStayHerOwn`.

**Cost.** A stored field. A role with a password no longer passes its defaults or limits to members. Defaults that earlier releases stored count as an admin's.

**Wrong guesses.** That asking for a group would do. Anyone may remove her own password, and so become one.
