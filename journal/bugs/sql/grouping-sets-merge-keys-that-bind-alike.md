# Grouping sets merged two keys that bind alike

Status: fixed

In short: a built-in that ignores its argument made two keys one value.

2027-01-10. An independent model review of leads showed it with `pg_typeof(a)` and `pg_typeof(b)`: `GROUPING` gave 0 for both in every set.

**Cause.** Keys are known by their bound values, and both had become the same constant.

**Fix.** A key whose text names a column that its value does not read gets a column of its own, as `+x` already did. It lists no functions.

**Test.** The last three lines of `grouping-sets.sql`.
