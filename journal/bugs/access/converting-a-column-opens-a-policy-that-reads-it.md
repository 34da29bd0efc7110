# Converting a column opened a policy that reads it

Status: fixed

In short: a subquery lost its column, and the name went to the outer table's.

2027-01-10. Found by an independent model review of long sequences of statements.

**How it showed.** After `ALTER TABLE entitlements ALTER region TYPE varchar(20)`, the manual's policy was true of every row.

**Cause.** Only a drop or a widening asked whether a policy had lost a column.

**Fix.** [The fix of a policy that lost a column](policy-that-lost-a-column-showed-every-row.md) refuses the conversion, and fails the readers of a policy that has lost one. That first [changed the verdicts of old entries](../catalog/upgrade-takes-back-a-committed-migration.md).

**Test.** `PoliciesOnAClusterTest.aPolicyThatHasLostWhatItReadsFailsAndHoldsNothingUp`.

**Cost.** None.
