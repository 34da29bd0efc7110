# An upgrade changed the answers of a function of a `VARCHAR`

Status: fixed

In short: a function's stored types had no mark either.

2027-01-10. Found by an independent model review of [the mark of a `VARCHAR`](../../decisions/sql/three-rules-for-last-spaces.md), which never landed.

**How it showed.** A function of 2751fc384 that compared its `VARCHAR` parameter with a `CHAR` gave false where it had given true, in stored views too.

**Fix.** The mark is out, and the review's case holds. It has no test of its own. Whoever brings the mark back must write one.
