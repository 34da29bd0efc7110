# The upgrade from 0171020f silently changed some views

Status: fixed

In short: no view says which release made it, but the members' revisions say which one last read it.

2027-01-10. Found by an independent model review of the fixes to policies and dumps.

**How it showed.** An unnamed `(SELECT * FROM one)` now has its column's name. Beneath a view's outputs, that captured an outer name, became a key of a `NATURAL JOIN` or an `ORDER BY`, or named a key in `to_jsonb`. `system.old_views` was empty.

**Cause.** [Both meanings](upgrade-from-0171020f-breaks-unlisted-views.md) fit such a view alike, and two releases share one dialect. A tie went to today's. Views of earlier dialects, which can have only the old meaning, were put to the same trial, or to none.

**Fix.** Every earlier dialect is respelled, with no trial. While no member has recorded a revision above 12, a starting node gives the views of dialect 6 a number of their own (`UnnamedStars`). A restore does that to the backup's catalog before it logs it, so no stored command changes. A past state is judged by its own members.

**What cannot be mended.** Once b35764360 has run on a folder, nothing tells its own views from those that it inherited. They get the trial, and in a tie keep the rows that they gave under b35764360. Refusing every tie would refuse that release's own views, which are right.

**Test.** `OldSelectsTest`, with three releases' own answers in backups and one's in a folder, and `ViewUpgradeTest.aStarNamesNoSubqueryInAnyEarlierDialect`.

**Cost.** A command in revision 14. Every view of 0171020f is now in `system.old_views`.
