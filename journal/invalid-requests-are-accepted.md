# Some invalid requests are accepted (open)

2027-01-05

**How it shows.** PostgreSQL refuses all of these, and Tideline does what they seem to mean:
- `a = b = c`, and a type or a column in a schema that does not exist (`1::nosuch.int4`, `nosuch.t.a`).

**Cause.** The checks are missing. No fix was tried.

**Test.** `OpenDifferencesTest.invalidSqlIsRefused`, which is expected to fail.
