# `load` worked out defaults in UTC

Status: fixed

In short: `DEFAULT current_date` gave another day than under `COPY`.

2027-01-10. Found by an independent model review of drivers. `load` asks for the defaults on a JDBC connection, and that driver always names a zone, which hides the user's default.

**Fix.** It uses `--time-zone`, or else asks for the user's zone with our own client, which names none.

**Cost.** One more login for a load.

**Test.** `LoadCommandTest.defaultsAreWorkedOutInTheLoadsZoneOrElseTheUsers`.
