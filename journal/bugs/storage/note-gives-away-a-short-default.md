# A rewrite's note gave away a short default

Status: fixed

In short: its checksum of an added column's default could be tested against guesses.

2027-01-10. This was admitted with [the notes' design](../../decisions/storage/a-rows-identity.md). Whoever could read a node's folder could find a short default, such as a PIN, after its column had been dropped and erased.

**Cause.** When the catalog goes back, `TableNotes` must tell a column that was added with one value from one that was added in its place with another. It kept a CRC of the value for that.

**A twin.** `Dropped.defaultTerm`, a hash of a column's last default, was in the notes too, and in the catalog for good.

**Fix.** Each `ADD COLUMN` draws a random id, and notes have that in the checksum's place. The columns of earlier releases all share one id: a catalog that goes back can get only a new column in the place of one.
Notes have no term. The catalog erases it after eight days, with the load ids whose repeats need it. Both are new components, so old entries replay as they did.

**Not chosen.**
- A salt or a stronger hash: whatever recovery can test, a reader of the folder can test too.
- Taking from a successor only as many columns as the lost file had. The catalog completes a segment's statistics, so nobody knows that width.
- Stripping the notes that exist. A recovery that spans the upgrade needs their checksums. They expire after 36 days, when their node next begins a file of notes.

**Cost.** Nine bytes for each added column.

**Tests.** `TableNotesTest.aNoteIsTheSameWhateverTheDefaults` replaces the expected failure. `ObjectRulesTest.aDroppedDefaultsTermGoesWithTheLoadIdsThatNeedIt`. `SegmentRecoveryTest.aColumnThatIsAddedAgainAfterTheCatalogWentBackHasItsNewDefault` guards what the checksum was for.
