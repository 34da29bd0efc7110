# An identity that was added again repeated a kept value

Status: fixed

In short: Only a restart expected no new rows.

2027-01-10. Found by an independent model review of the fixes to definitions.

**How it showed.** A block truncated a table, and dropped and added its identity. Rows inserted beside it stayed, and the ids were 1, 2, 1, 2.

**Cause.** [The last fix](restarted-identity-repeats-a-kept-value.md) guarded one of the two ways to a new count.

**Fix.** The guard is in `IdentityChanges.begin`, which every new count passes.

**Test.** A line in `DefinitionRace.CHANGES`.

**Cost.** A block that adds an identity gets `40001` if others add rows meanwhile.
