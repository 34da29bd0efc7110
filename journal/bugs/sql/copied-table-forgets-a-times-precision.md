# A copied table forgot a time's precision

Status: fixed

In short: only the positive half of a column's modifier was carried over.

2027-01-10. An independent model review of drivers staged events in `CREATE TABLE AS ... LIMIT 0` of a `TIMESTAMP(0)` column. The copy kept fractions, so `WHERE NOT EXISTS` saved each event again.

**Cause.** `DeclaredScales` took `max(0, longest)`, from the time when that was only a length. A place's shape and SRID were lost too.

**Fix.** It carries the whole modifier, and a cast without one takes it away.

**Test.** The ends of `columns.sql` and `postgis.sql`.
