# DROP TYPE missed an open block

Status: fixed

In short: Neither the lookup of a type nor the search for its name was checked at the commit.

2027-01-10. Found by an independent model review of functions and enums.

**How it showed.** A view, check or policy that named the type was committed after its drop, and then failed. The other order, and a rename, did the same.

**Cause.** Only the gateway looked, as the statement ran.

**Fix.** Both are lookups now. The catalog cannot read SQL, so a drop expects the same texts among those that contain the type's name.

**Cost.** A block that only casts to a type conflicts with its drop too.

**Test.** `DefinitionRacesTest.aTypeDoesNotGoBesideANewDefinitionThatNamesIt`.
