# `--trust-disk`, left in a script, gave up later writes

Status: fixed

In short: the flag is now good for one override.

2027-01-10. Listed by an independent model review of the known bugs.

**How it showed.** After an override, every later start with the flag waited three seconds for the other voters, and then gave up whatever only they held.

**Fix.** A node that has served under the flag leaves the mark `has-used-trust-disk`, and ignores the flag until it has been started without it. Its log and its `57P03` say so. A copy of its disk from any later time has the mark too.

| option | why not |
|---|---|
| Refuse to start | A script that restarts nodes would take the cluster down. |
| Have the flag name a token that the waiting node prints | It covers empty disks too, but breaks every written procedure. |

**What remains.** A disk that is empty, or older than the override, has no mark. To its node, a forgotten flag looks exactly like step 3 of the manual. A write is then lost only if its other two holders are down as well, which is a third fault.

**Cost.** Two overrides in a row need a start without the flag between them.

**Test.** `WaitingVotersTest.fourVotersSayWhomTheyWaitForAndGoOnByTheOverride`.
