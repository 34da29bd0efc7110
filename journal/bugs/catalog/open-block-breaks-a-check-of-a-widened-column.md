# An open block broke the check of a widened column

Status: fixed

In short: A writer was tied to a check's text, but not to the types that give it its meaning.

2027-01-10. Found by an independent model review of keys.

**How it showed.** 500 passed `minutes / 60 <= 8` as an integer, and was committed into a column of doubles.

**Cause.** Widening was thought harmless to every writer.

**Fix.** `Directory.checks`, the one source of a writer's checks, notes a lookup of their columns' types. The digests of the old facts are in logs, so they could not change.

**Cost.** One more premise in a write to a table with checks. Such a writer gets `40001` if a checked column is widened.

**Test.** `DefinitionRacesTest.anyTwoThatAreSavedLeaveWhatOneOfTheirOrdersLeaves` finds it by itself.
