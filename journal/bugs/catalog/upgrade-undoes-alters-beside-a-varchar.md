# An upgrade undid an ALTER of a table with a VARCHAR(n)

Status: fixed

In short: a mark that was added on decoding changed a digest in the log. No release had it.

2027-01-10. `OldFolderTest` and an independent model review found it within the hour. A folder of 2751fc384 did not start, or started without a confirmed transaction.

**Cause.** `Column` marked every old `VARCHAR(n)` [as one](../../decisions/sql/three-rules-for-last-spaces.md), and so encoded it otherwise. `TableDefinition` hashes those bytes, and the replay refused the commit.

**Fix.** The stored type stays as it was. `Column.declaredType` adds the mark where it is read.

**Test.** `OldFolderTest`, and `TableDefinitionTest.anOldColumnWithALimitKeepsItsBytes`.
