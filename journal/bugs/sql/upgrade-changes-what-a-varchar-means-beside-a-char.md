# An upgrade changed what a `VARCHAR` means beside a `CHAR`

Status: fixed

In short: columns from before the mark had none, and so came to be compared as texts.

2027-01-10. Found by an independent model review of [the mark of a `VARCHAR`](../../decisions/sql/three-rules-for-last-spaces.md), which never landed.

**How it showed.** Views of 2751fc384 lost rows, and stored rows broke their checks. Nothing stored says which of those columns were declared `VARCHAR`. This is why the mark was taken out.

**Fix.** The mark is out, and the review's case holds. It has no test of its own. Whoever brings the mark back must write one.
