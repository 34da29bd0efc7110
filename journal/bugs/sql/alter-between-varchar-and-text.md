# A change between VARCHAR and TEXT was ignored, or changed a view

Status: fixed

In short: it is now a change of type like any other widening.

2027-01-10. Found by an independent model review of [the rules for last spaces](../../decisions/sql/three-rules-for-last-spaces.md).

**Cause.** The two types are equal, so the catalog dropped the change, allowed it beneath a view, and left checks as they were.

**Fix.** The catalog compares the marks. It goes by those in the command, which older commands lack, so they replay as they ran. A check is respelled and tested again only if it would bind otherwise.

**Test.** The end of `padded-text.sql`.
