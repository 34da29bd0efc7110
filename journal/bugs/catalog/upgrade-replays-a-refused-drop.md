# An upgrade carried out a drop that had been refused

Status: fixed

In short: a rule that was eased let an old entry pass as the log was replayed.

2027-01-10. Found by an independent model review of the upgrade from b35764360.

**How it showed.** A table whose `DROP` had got 2BP01 was gone after the upgrade.

**Cause.** A broken policy no longer holds anything up, and that went for old entries too.

**Fix.** [As for its twin](upgrade-takes-back-a-committed-migration.md), the rule asks whose entry it is.

**Test.** `PolicyReplayTest`.

**Cost.** None.
