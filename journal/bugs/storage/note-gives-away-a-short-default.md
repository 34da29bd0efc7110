# A rewrite's note gives away a short default

Status: open

In short: its checksum of an added column's default can be tested against guesses.

2027-01-10. This was admitted with [the notes' design](../../decisions/storage/a-rows-identity.md). Whoever can read a node's folder can find a short default, such as a PIN, after its column has been dropped and erased. No row's own value is in a note.

**Cause.** When the catalog goes back, `TableNotes` must tell a column that was added with one value from one that was added in its place with another. It keeps a CRC of the value for that.

**What was considered.** None of these was built.
- A salt or a stronger hash: whatever recovery can test, a reader of the folder can test too.
- A secret key: the catalog that has gone back may be all that holds it, and it lies in the same folders.
- Fewer bits, or none: recovery would take one column for another, and give wrong rows.
- A random id for each `ADD COLUMN`, in the checksum's place. That is the cure. It needs a new stored component, and the notes that exist have no id to be converted to.

**Test.** `GuessedDefaultTest`, expected to fail. It finds a PIN of four digits.
