# A new policy showed an open block every row

Status: fixed

In short: the block's snapshot lacked a column that the policy reads.

2027-01-10. Found by an independent model review of rights.

**How it showed.** Under `REPEATABLE READ`, `region IN (SELECT region FROM entitlements)` held for all rows.

**Cause.** Columns that the snapshot lacked were left out, so the name went to the outer table's.

**Fix.** [The fix of a policy that lost a column](policy-that-lost-a-column-showed-every-row.md) fails with 42703.

**Test.** `PoliciesOnAClusterTest.aPolicyThatHasLostWhatItReadsFailsAndHoldsNothingUp`.

**Cost.** None.
