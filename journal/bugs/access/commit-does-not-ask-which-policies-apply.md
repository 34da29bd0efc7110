# COMMIT did not ask which policies apply

Status: fixed

In short: A commit checked privileges and the texts of policies, but not what makes a policy apply.

2027-01-10. Found by an independent model review of rights.

**How it showed.** After `REVOKE` of a policy's group, `REVOKE admin` or `NOBYPASSRLS`, an open block still saved changes to rows that its user had lost.

**Cause.** Nothing told the commit which policies the statement had been under.

**Fix.** Wherever a privilege on a table with row security is required, `Permissions` also notes a `Premise.SamePolicies`. The commit gets 42501 if the user has lost its exemption or a permissive policy, or has come under a restrictive one. Gaining rights refuses nothing.

**Test.** `PoliciesOnAClusterTest.aCommitAsksAgainWhichPoliciesApply`.

**Cost.** One more step in a commit, for each table with row security.
