# Some invalid requests are accepted (open)

2027-01-05

**How it shows.** PostgreSQL refuses all of these, and Tideline does what they seem to mean:
- `a = b = c`, and a type or a column in a schema that does not exist (`1::nosuch.int4`, `nosuch.t.a`);
- any database name, which connects to the only database;
- a second Parse or Bind of a name that is in use, which replaces the first; more parameters than the statement has; and format code 2, which is taken for binary.

**Cause.** The checks are missing. No fix was tried.

**Test.** `OpenDifferencesTest.invalidSqlIsRefused`, which is expected to fail, has the first line. The others have no test.
