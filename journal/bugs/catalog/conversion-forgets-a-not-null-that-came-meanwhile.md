# A conversion forgot a NOT NULL that came meanwhile

Status: fixed

In short: An ALTER was tied to a list of facts about its table, and the list had gaps.

2027-01-10. Found by an independent model review of long sequences of statements.

**How it showed.** Both were acknowledged, and NULLs were then saved. A plain index vanished likewise.

**Cause.** The conversion copies both as it runs, and neither was among the facts of `NameMeaning`.

**Fix.** `Premise.SameDefinition`: see [the decision](../../decisions/catalog/an-alter-expects-the-whole-definition.md).

**Cost.** Two open blocks that alter one table now always conflict. Revision 14.

**Test.** `DefinitionRacesTest.anyTwoThatAreSavedLeaveWhatOneOfTheirOrdersLeaves` finds it by itself.
