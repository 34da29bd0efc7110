# Making sure of a table took its load id

2027-01-06

**How it showed.** Found by an independent tester of the promises. Each block of a nightly job began with `CREATE TABLE IF NOT EXISTS` for two tables, and loaded one of them under the night's id.
The second block got `INSERT 0 0` and `COMMIT`, and its rows were never saved.

**Cause.** Creating a table and adding rows to it were one target of the id, and a statement aimed at it before it knew whether it would do anything.

**Fix.** An `IF NOT EXISTS` that finds its relation has no target. That alone would still have lost the first night, when the first block really makes both tables. So a creation is now a target of its own
(`LoadScope.creationOf`). Saved rows show that the table was created, but a creation never shows that rows were saved.

**Test.** The first three tests of `LoadIdDefinitionsTest`.

**Cost.** One more key for a table that is created and filled under an id. A creation that an earlier build saved still counts as rows until its id is forgotten.
