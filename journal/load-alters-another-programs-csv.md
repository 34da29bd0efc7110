# `load` altered another program's CSV

2027-01-09

**How it showed.** An independent model review of known bugs loaded a text that starts with an apostrophe, a tab and `=`. It lost two characters, with exit code 0.

**Cause.** That is [an export's mark](csv-exports-and-spreadsheets.md), and nothing in a file said who wrote it.

| option | why not |
|---|---|
| A longer mark | Any mark can be another program's value. |
| A sign in the header, or a line of its own | Exports stream, so every file would need it, and every other reader would see it. |
| Refuse such files without an option | An export would not load back. |
| End marked rows in CR LF, and all other lines in LF | Tried, and undone after an independent model review. `COPY FROM` refused such exports, and a foreign file with an LF header and CR LF rows was still altered. |
| A pattern of needless quotes | A file of one column has no room for it. |
| **A space behind a marked field's closing quote** | Chosen. Any well-formed CSV could be another program's, but no value makes a writer put a byte there. `load` refused such a field before, so no file that loaded changes its meaning. |

**Fix.** `ExportMarks` removes a mark only from a field with that seal. A file that has marks both with and without it is refused.

**Tests.** In `CsvFilesTest`: `anotherProgramsTextIsNeverTakenForMarked`, `norIsItUnderAHeaderThatEndsOtherwise`, `anExportLoadsBackWithEitherLineEnd` and `anExportThatWasChangedNeedsAnOption`. They open no spreadsheet.

**Cost.** A marked field is outside RFC 4180. Lenient readers, `COPY FROM` among them, see one more space, and strict ones need `--raw`.
An export of 55de217c, or one that another program saved again, keeps its marks, with a warning, unless `--marked` is given.
