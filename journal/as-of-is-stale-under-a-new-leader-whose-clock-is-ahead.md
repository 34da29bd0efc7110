# AS OF is stale under a new leader whose clock is ahead

2027-01-09. Found by an independent model review of the fixes to `AS OF`. Still open.

**How it shows.** A node whose clock is an hour ahead becomes the leader, and 100 rows are saved. Through the other nodes, `AS OF TIMESTAMP now()` counts 0, where it should count 100 or give `72000`.

**Cause.** Between two leaders, `TimesOfDay` takes only a step back for a jump. A step ahead looks like time without a leader, so the skipped hour gets the version at the election.

**Fix.** None has been tried. A new leader's first entry could count as a jump if its clock is far from the other nodes'.

**Test.** `TimelineTest.aTimeThatANewLeadersClockSkippedShouldHaveNoVersion` asserts the stale version, and is then skipped as a known issue.
