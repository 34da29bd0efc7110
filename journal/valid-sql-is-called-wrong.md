# Some valid SQL is refused as if it were wrong (open)

2027-01-05

**How it shows.** PostgreSQL answers each of these. What Tideline lacks should get `0A000`, but these errors blame the statement. None gives a wrong answer.

| form | state |
|---|---|
| `GROUP BY a AND b HAVING a AND b` | 42803 |
| `RANGE` with an offset, over an interval | 42883 |
| `RANGE '0.5' PRECEDING`, or an untyped parameter with that text | 22P02 |
| `(a, b) = (SELECT x, y)`, `PARTITION BY (SELECT ...)`, `2 ^ sum(x) OVER ()` | 42601 |
| `cot(0)`, which is infinite | 2201F |

**Cause.** Each is a gap of its own in the parser or the binder. No fix was tried.

**Test.** `OpenDifferencesTest.validSqlIsAnsweredOrRefusedAsUnsupported`, which is expected to fail.
