# A repeat under REPEATABLE READ was called unsaved

Status: fixed

In short: the load id was looked for in the old snapshot, and the keys in the latest.

2027-01-10. Found by an independent model review of keys.

**How it showed.** A repeat began before its first try committed, and got `23000`, "Nothing was saved under the load id".

**Cause.** The test for an upsert's conflicts met the first try's rows.

**Fix.** That test is left out once the id is taken, and the commit gives the verdict.

**Test.** `WriteDoorTest.aRepeatThatItsFirstTryOvertakesIsNoDuplicate`.

**Cost.** None.
