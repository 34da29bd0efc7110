# A subscription sent rows from while its right was revoked

Status: fixed

In short: Rights were asked only at the ends of a step, and one that follows inserts reads what came between.

2027-01-10. Found by an independent model review of sequences of statements.

**How it showed.** An owner revoked `SELECT`, loaded raw rows, masked them and granted again. A reader who resumed with `FROM COMMIT`, or had left a cursor unread, was sent the raw rows.

**Cause.** `CommitReader` bound the query again in the state at the end of each step. The inserts within the step may be gone by then.

**Fix.** A node remembers, with each recent insert, the users, grants, views and table definition of its commit (`PastDefinitions`). The query is bound again under each that differs from both ends, and ends as it would have then. Other subscriptions read only their ends.

**Test.** `PoliciesOnAClusterTest.aSubscriptionSendsNoRowThatWasHiddenWhenItWasInserted`, with a revoke, row security, a move to another schema and a replaced view.

**Cost.** A reference for each insert, and about 2 KB and 48 bytes a user for each change of definitions, within the same 64th of the heap. One more binding for each such change.

**Wrong guesses.** Stopping at every change of definitions needs the catalog as it was then, which is kept only for resuming. Failing at any change would end subscriptions for another user's `GRANT`. Remembering whole states would keep every replaced segment's record.
