# JDBC rounded a prepared statement's decimals to an earlier scale

2027-01-06

**How it showed.** Found by an independent tester of the clients. `sum(parcels * ?)` was run with 1 to 6, and then with 1.5. The driver gave 4 for 4.5, though the bytes that it got were right.

**Cause.** A parameter's value decides the scale of what is computed from it, and the description of the rows named that scale. The driver keeps the description once it has prepared a statement, and rounds to it.
For the same reason the node did not compare scales when a table had been made again.

**Fix.** A statement with parameters names no precision or scale, as PostgreSQL does for any computed column.

**Test.** `JdbcTest.aPreparedStatementsDecimalsAreNotRoundedToAnEarlierScale`.

**Cost.** In such a statement a stored `DECIMAL` column is described as a plain `NUMERIC` too, where PostgreSQL gives its digits. Its values are sent as before.
