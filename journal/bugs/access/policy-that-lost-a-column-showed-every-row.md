# A policy that had lost a column showed every row

Status: fixed

2027-01-10. Found by an independent model review.

**How it showed.** The policy was `region IN (SELECT region FROM entitlements ...)`. Its reader saw all rows after any of these:

- `ALTER TABLE entitlements ALTER region TYPE ... USING`, which replaces the column;
- an `UNDROP` of the policy's table, when the column had been dropped meanwhile;
- a `REPEATABLE READ` snapshot that was older than the column.

After the `UNDROP`, every `DROP TABLE` in the cluster was also refused.

**Cause.** A policy is bound against the columns that its tables have in the snapshot. One that was missing was left out, on the guess that its name would then fail. But SQL looks outward, and found the guarded table's own `region`, so the test was always true. And each drop was refused if any policy was broken afterwards, whoever had broken it.

**Fix.** A stored text fails (`42703`) if a column that it reads is missing, or (`42P01`) if a table is. That alone ends all three leaks. Replacing a column that a policy reads is refused, as widening it was. A drop answers only for the policies that were whole before it. The catalog shows a broken condition as `false`, so a dump cannot bring the leak back.

**Test.** `PoliciesOnAClusterTest.aPolicyThatHasLostWhatItReadsFailsAndHoldsNothingUp`.
