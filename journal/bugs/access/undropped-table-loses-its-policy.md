# An undropped table lost its policy

Status: fixed

In short: any cascading drop removed every broken policy.

2027-01-10. Found by an independent model review of the operator's tools.

**How it showed.** Between two `UNDROP`s, the end of a session with a temporary table took a restrictive policy away.

**Cause.** The rule judged all policies, and not those that the drop had broken.

**Fix.** [The fix of a policy that lost a column](policy-that-lost-a-column-showed-every-row.md) judges only those that were whole. That first [changed the verdicts of old entries](../catalog/upgrade-replays-a-refused-drop.md).

**Test.** `PoliciesOnAClusterTest.aPolicyThatHasLostWhatItReadsFailsAndHoldsNothingUp`.

**Cost.** None.
