# A header with one of two names misspelt was loaded as a row

2027-01-06

**How it showed.** Found by an independent tester of the clients. `load` saved `carrier,depot_name` as a row of `(depot, carrier)`, and the rows below it by position.

**Cause.** A first line counted as a header only if more than half of it named columns.

**Fix.** Half is enough. The misspelt name is then an error.

**Test.** `LoadCommandTest.aHeaderOfTwoNamesWithOneMisspeltIsNotARow`.

**Cost.** A first row of which just half the values are columns' names needs `--no-header`.
