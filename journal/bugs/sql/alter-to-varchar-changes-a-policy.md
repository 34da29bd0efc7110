# A change to `VARCHAR` opened a policy

Status: fixed

In short: views were guarded against a change of the mark, and policies were not.

2027-01-10. Found by an independent model review of [the mark of a `VARCHAR`](../../decisions/sql/three-rules-for-last-spaces.md), which never landed.

**How it showed.** Under `USING (c = v)`, changing `v` from `TEXT` to `VARCHAR` showed a hidden row that ended in a space.

**Fix.** The mark is out, and the review's case holds. It has no test of its own. Whoever brings the mark back must write one.
