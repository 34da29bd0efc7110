# RETURNING a constant asked the SELECT policies

Status: fixed

In short: an upsert took any `RETURNING` for a read.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** `ON CONFLICT DO NOTHING RETURNING 1` got 42501 for a row that its user may insert and not read.

**Cause.** `UpsertBinder` looked at the clause, and not at what it reads.

**Fix.** Under a policy for `SELECT`, it binds the clause first to see.

**Test.** `policies.sql`, beside PostgreSQL.

**Cost.** None.
