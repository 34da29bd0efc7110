# Two skewed keys passed for a few pairs

Status: fixed

In short: a sample's few repeated pairs were taken as a sign of few groups, so millions were sent to one gateway.

2027-01-10. Found in a log of the working day's messages on 200 machines.

**How it showed.** A sum by region and customer, of the events that are held, sent 164 MB to its gateway. Others like it took up to 3.5 s, and every query that shared their relays waited.

**Cause.** About 300 sampled rows met the condition. Two or three pairs of customer and depot came twice, since both keys are skewed. Chao's bound, which is right for even frequencies, then gives some 25,000 pairs, where there are millions.
So the planner took subtotals by both keys beneath the join, or merged up the tree. An earlier special case had raised such an estimate to one key's values, for two joins or more.

**Fix.** If most combinations were seen once, and they repeat no more than twice as often as independent keys would, the sample says nothing. The product of the keys' own counts is then used. Keys that go together, such as an order's customer and day, repeat far more often than that, and are counted as before. The special case is gone.

Of 154 of the day's joins by two keys, planned on four samples, 33 plans took such subtotals before, and none does now. TPC-DS was not timed again.

**Test.** `TableSampleTest.twoSkewedKeysAreNotTakenForAFewPairs`, and `keysThatGoTogetherAreCountedTogether` for what must not change.
