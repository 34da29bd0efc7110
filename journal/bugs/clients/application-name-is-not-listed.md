# pg_stat_activity did not give application_name

Status: fixed

2027-01-09

**How it showed.** After `SET application_name = 'x'`, no row had that name.

**Cause.** The column was always NULL.

**Fix.** `system.connections` asks each session for it, and the view passes it on.

**Test.** `ConnectionStateTest.everyNodeListsAConnectionUnderItsApplicationName`.

**Cost.** One more column, and one more component in a message.
