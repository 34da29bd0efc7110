# An idle large delete's copies outlasted an erasure

2027-01-09

**Who found it.** A model, from reading the code. A test then showed it.

**How it showed.** A block deleted so many rows that its segments were copied without them, and stayed open. Another session deleted one of the other rows. That row stayed in the copies for as long as the block did.

**Cause.** Purges go by the tables, and no table lists those copies.

**Fix.** Once an original has been rewritten or dropped, its copy may stay as long as the original's file: half of `erase_within`. The gateway, or the node that made the copy, then ends the block's upload (`StaleCopies`).

**Test.** `DeletesTest.anIdleLargeDeletesCopiesDoNotOutlastTheErasureOfOneOfTheirRows`.

**Cost.** Such a block can no longer commit, even if the rewrite was only a merge. Nothing is stored, so the copies wait for a silent gateway if the nodes that made them have all restarted.

**Still open.** An independent model review measured 1.3 times `erase_within` on real nodes. The copies are retired only when the upload ends, and a pin then keeps them for another half. They should be retired as of their originals. The test does not check the time.
