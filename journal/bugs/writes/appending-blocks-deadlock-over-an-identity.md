# Appending blocks deadlocked over an identity

Status: fixed

In short: A table without keys counted as having too many to keep, so its commit locked it.

2027-01-10. Found by an independent model review of keys.

**How it showed.** Two blocks under `ROW EXCLUSIVE` each inserted a row with `RETURNING id`, and one `COMMIT` got `40P01`.

**Cause.** Such an insert goes the way of keyed writes. There an empty map of keys meant "too many", and a large write takes the table's lock.

**Fix.** Only a table with keys can be large.

**Test.** `DefinitionRacesTest.blocksThatOnlyAppendLockNothingAtTheirCommits`.
