# An upsert that appended to texts got 53200

Status: fixed

In short: `DO UPDATE` and `RETURNING` were given whole batches, however long their values.

2027-01-10. Found by an independent model review of keys.

**How it showed.** `SET log = trips.log || excluded.log` failed on 3,000 rows of 10 KB, on a node of any size.

**Cause.** `ProposedRows` called the evaluators itself, and did not try again with fewer rows.

**Fix.** It uses `Projection`, which does, and charges the results to its allowance.

**Test.** `WideKeyedRowsTest.anUpsertMayMakeItsRowsWideAndReturnThem`.
