# An upgrade took back a committed migration

Status: fixed

In short: a new rule refused an old entry as the log was replayed.

2027-01-10. Found by an independent model review of the upgrade from b35764360.

**How it showed.** A block that converted a column which a policy reads was undone, with its rows and those saved later.

**Cause.** The rule against such conversions did not ask whose entry it judged.

**Fix.** It holds only once a node has recorded revision 14, which each does before it serves.

**Test.** `PolicyReplayTest`.

**Cost.** None.
