# After ALTER TABLE, a repeat was called other rows

2027-01-09

**How it showed.** An independent model review of storage repeated an `INSERT` under its load id after `ADD COLUMN`. It got `23505`, with the advice to use another id, which doubles the rows.

**Cause.** The checksum covered the stored bits and types of all columns.

**Fix.** Ids now keep a third sum, `RowChecksum.ofValues`. A row adds a term for each visible column, by the column's first ordinal. The term is zero for the value that older rows have there,
and a number has one form in all types (`ValueWords`). Keeping the table's shape with the id was rejected: an id may be set after the rows have been hashed.

Rows that had values in a column which is then dropped still get `23505`, since a sum cannot forget them. A sum for each column could, but would take rows with swapped values for the same.
The message now names this cause, and `aRepeatIsKnownWithoutItsValuesInADroppedColumn` is expected to fail.

**Test.** `LoadIdRulesTest.theSameRowsAreARepeatAfterTheirTableIsAltered`.

**Cost.** Each written value is mixed three times, not twice, since the ids of 55de217c still need the old sums. A component of `RowChecksum` in revision 9.
