# `load` worked out defaults in UTC

Status: fixed

In short: `DEFAULT current_date` gave another day than under `COPY`.

2027-01-10. Found by an independent model review of drivers. `load` asks for the defaults on a JDBC connection, and that driver always names a zone, which hides the user's default.

**Fix.** It uses `--time-zone`, or else asks for the user's zone with our own client, which names none.

An independent model review of the fix found that it held two connections at once, against `CONNECTION LIMIT 1`, and that each default had always had a `now()` of its own. It now asks in turn, and in one transaction.

**Cost.** One more login for a load.

**Test.** `LoadCommandTest.defaultsAreWorkedOutInTheLoadsZoneOrElseTheUsers`.
