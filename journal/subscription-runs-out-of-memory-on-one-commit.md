# A subscription runs out of memory on one commit

2027-01-09. Still open; no fix has been tried.

**Who found it.** An independent model review of subscriptions and kept states.

**How it shows.** A running `SUBSCRIBE` ends with `53200` when 500 new rows join with 20,000 old ones, or a grouping gets 900,000 long keys. One that begins after the commit gets its rows.

**Cause, from reading.** `CommitReader` chooses the gateway's operators by the count of inserted rows alone. They cannot spill, and their size is looked at only between ranges.

**Test.** `LargeCommitSubscriptionTest`, which is expected to fail.
