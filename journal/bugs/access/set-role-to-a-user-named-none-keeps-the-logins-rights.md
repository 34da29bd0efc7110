# SET ROLE to a user named none kept the rights of the login

Status: fixed

In short: The name that means no role was not reserved.

2027-01-10. Found by an independent model review of rights.

**How it showed.** A dashboard that acted for a viewer by `SET LOCAL ROLE "none"` got no error, and read with its own rights.

**Cause.** The setting `role` is `none` when no role is set.

**Fix.** The name is reserved, as in PostgreSQL. Since an earlier release may have stored such a user, the quoted name is refused in `SET ROLE` too.

**Test.** `PoliciesOnAClusterTest.nobodyIsNamedNone`.
