# A foreign table read the deleted rows of a folder that had become a Delta table

2027-01-09

**How it showed.** Found by an independent model review of loads and foreign tables. A table over one partition's folder showed deleted and doubled rows after its parent was converted in place.

**Cause.** Only `CREATE FOREIGN TABLE` looked for a log above the folder.

**Fix.** Every listing looks, after it has found the files. Looking only when they have changed would miss a deletion vector.

**Test.** `OtherWritersTest`.

**Cost.** Each statement makes four more listings, side by side, for each folder above the table's within its location. They are usually empty.
