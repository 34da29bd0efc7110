# Restored rows had their ids drawn again

Status: fixed

In short: a dump of data had no identity's next value.

2027-01-10. Found by an independent model review of drivers and dumps.

**How it showed.** After `pg_dump --data-only`, new rows took ids that were in use.

**Cause.** The value travelled in a constraint.

**Fix.** Each identity is listed as a sequence, which can be read and takes `setval`. Its name is worked out, so nothing new is stored. A reader under a policy gets the last value that it can see.

**Test.** `DumpsTest.anIdentityIsASequenceToTools`.

**Cost.** An identity that starts outside PostgreSQL's usual bounds, such as at 0, no longer restores into PostgreSQL.

**Wrong guesses.** `setval` was first always a restart. That fails a write in progress, such as the `COPY` that `pg_restore --jobs` runs beside it. So a counter that is unused is moved on instead.
