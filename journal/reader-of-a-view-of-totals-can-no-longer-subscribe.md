# A reader could not subscribe to a view of totals

2027-01-09. Found by an independent model review of fixes.

**How it showed.** A threshold got `0A000`.

**Cause.** `OPAQUE` hid the aggregate from the proof.

**Fix.** A subscription takes `OPAQUE` off a view with aggregates.

**Test.** `LeaksTest`.

**Cost.** The time of such a subscription can tell of hidden rows, which is a known issue.
