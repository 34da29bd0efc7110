# Under REPEATABLE READ, setval added to the counter

Status: fixed

In short: A counter that was unused in the snapshot was moved on by a distance.

2027-01-10. Found by an independent model review of the fixes to policies and dumps.

**How it showed.** `setval(100); setval(200)` gave 301 next. A node that had drawn since the snapshot kept its values, so an id came twice.

**Cause.** The short cut for parallel restores trusted the snapshot.

**Fix.** It is not taken under an old snapshot, and counts only if the draw began where the snapshot said. Otherwise the identity restarts.

**Test.** `DefinitionRacesTest.setvalSetsACounterThatIsUnusedOnlyInItsSnapshot`. The race within one statement has none.
