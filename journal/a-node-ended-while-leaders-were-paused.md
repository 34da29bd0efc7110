# A node ended while leaders were paused in turn (open)

2027-01-05

**How it showed.** At b064f577, with 200 writers and the leader paused again and again, one node of five refused connections after about four minutes. Its log was not kept.

**Cause.** Not known. The system killed nothing for want of memory then. The machine was shared with other tests and was reusing process ids quickly, so a stray signal is possible, and so is a bug.

**What was tried.** Eight more runs at once at d3fd360a, with logs kept and 80 pauses each. Every node lived, and none logged an error. That clears nothing.

**Test.** None, since it has not been reproduced.
