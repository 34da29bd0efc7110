# `load` altered another program's CSV

2027-01-09

**How it showed.** An independent model review of known bugs loaded a text that starts with an apostrophe, a tab and `=`. It lost two characters, with exit code 0.

**Cause.** That is [an export's mark](csv-exports-and-spreadsheets.md), and nothing in a file said who wrote it.

| option | why not |
|---|---|
| A longer mark | Any mark can be another program's value. |
| A sign in the header, or a line of its own | Exports stream, so every file would need it, and every other reader would see it. |
| Refuse such files without an option | An export would not load back. |
| **End marked rows in CR LF, and all other lines in LF** | Chosen. It is no part of any value, and readers of CSV take both ends. |

**Fix.** `ExportMarks` removes marks only while every line so far fits that pattern. If a line breaks it after a mark was removed, the file is refused.

**Tests.** `CsvFilesTest.anotherProgramsTextIsNeverTakenForMarked` and `anExportThatWasChangedNeedsAnOption`. They open no spreadsheet.

**Cost.** An export of 55de217c, or one whose line ends were converted, keeps its marks, with a warning, unless `--marked` is given.
