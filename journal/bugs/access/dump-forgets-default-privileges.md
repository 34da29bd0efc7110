# A dump forgot default privileges

Status: fixed

In short: `pg_default_acl` was empty.

2027-01-10. Found by an independent model review of a week's work.

**How it showed.** After a restore of a cluster whose `public` was private, any reader read each new table.

**Cause.** Nothing listed them, and pg_dump can write only grants for one schema, never a revocation.

**Fix.** They are listed. A dump is told of a role `public` for `FOR ROLE PUBLIC`, and of a grant to `tideline_revoke_from_reader`, which is read back as the revocation.

**Test.** `RestoredDefinitionsTest`.

**Cost.** PostgreSQL refuses those two statements.

**Wrong guesses.** A row for all schemas would make pg_dump write a true `REVOKE`, but `--schema public` leaves such rows out.
