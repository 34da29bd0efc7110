# A dump let writers create in public again

Status: fixed

In short: pg_dump revokes only what PostgreSQL's `public` begins with.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** `REVOKE CREATE ON SCHEMA public FROM writer` was lost.

**Cause.** PostgreSQL's schema has no such grant to revoke.

**Fix.** A dump is told of a grant to `tideline_revoke_from_writer`, which is read back as the revocation.

**Test.** `RestoredDefinitionsTest`.

**Cost.** PostgreSQL refuses that statement.

**Wrong guesses.** A row in `pg_init_privs` did nothing: pg_dump ignores it for this one schema.
