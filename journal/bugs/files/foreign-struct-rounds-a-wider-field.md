# A foreign table rounded a struct's field that a later file had widened

Status: fixed

In short: such a file gets `42804`, and such an Iceberg schema `55000`.

2027-01-10. An independent model review of lakes read 0.0 for 0.049, and lost a time of day.

**Cause.** A struct equals any `JSONB`, so nothing compared its fields with the file's. A field is cast as it is read, and that rounds.

**Fix.** `Structs.roundedField` finds a field whose cast could round. It goes by types, so a wider field is refused even if its values would fit. A cast that can only fail, as of a longer integer, is left to do so.

**Wrong guess.** The first fix checked when the files were listed, which failed the table's other columns too.

**Not changed.** A stored table's struct still casts as the manual says, whatever was loaded into it, and so does a field that a file has as text.

**Test.** `ParquetFolderTest.aLaterFilesWiderFieldIsNotRounded`, and `IcebergVariantsTest`.
