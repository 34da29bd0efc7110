# Replacing a view or a function changed a `TEXT` to a `VARCHAR`

Status: fixed

In short: `CREATE OR REPLACE` took the two for one type.

2027-01-10. Found by an independent model review of [the mark of a `VARCHAR`](../../decisions/sql/three-rules-for-last-spaces.md), which never landed.

**How it showed.** The views that read it then compared it otherwise with a `CHAR`.

**Fix.** The mark is out, and the review's case holds. It has no test of its own. Whoever brings the mark back must write one.
