# A restarted identity repeated a kept value

Status: fixed

In short: Rows that came beside a restart kept their old numbers.

2027-01-10. Found by an independent model review of keys.

**How it showed.** Rows inserted beside an open `TRUNCATE ... RESTART IDENTITY` stayed, and their ids were drawn again. So it was with `ALTER ... RESTART` and a `DELETE`.

**Cause.** Such rows stay as if they had waited, but they had drawn from the old count.

**Fix.** Every restart expects no new rows. One that is a whole transaction runs again, and locks the table if it goes on losing.

**Test.** `DefinitionRacesTest.anyTwoThatAreSavedLeaveWhatOneOfTheirOrdersLeaves` finds it by itself.
