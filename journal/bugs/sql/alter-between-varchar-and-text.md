# A change between VARCHAR and TEXT was ignored, or changed a view

Status: fixed

In short: it went when [the mark of a `VARCHAR`](../../decisions/sql/three-rules-for-last-spaces.md) was taken out, with the fixes and tests below. They are at c68b9c15c. A `VARCHAR` of no length is a `TEXT` again, so the change still does nothing, but no view or check changes its meaning.

2027-01-10. Found by an independent model review of [the rules for last spaces](../../decisions/sql/three-rules-for-last-spaces.md).

**Cause.** The two types are equal, so the catalog dropped the change, allowed it beneath a view, and left checks as they were.

**Fix.** The catalog compares the marks. It goes by those in the command, which older commands lack, so they replay as they ran. A check is respelled and tested again only if it would bind otherwise.

**Test.** The end of `padded-text.sql`.
