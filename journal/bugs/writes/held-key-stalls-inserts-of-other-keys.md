# A held key stalled the inserts of other keys

Status: fixed

In short: a group waited for all its members' keys, and a busy block never lost one.

2027-01-10. Found by an independent model review of keys.

**How it showed.** A block held a key for 24 s. Inserts of new keys waited as long, past their timeouts of 2 s.

**Cause.** Each grant renewed all of a holder's keys. A group's member could not leave once its rows were taken.

**Fix.** Each key lapses five seconds after its own grant. A group is refused a key that a block holds, and its members then go alone. A member can be cancelled until the commit is sent.

**Test.** `KeyQueueTest`.

**Cost.** A group that meets a held key shares nothing. A message in wire version 18.
