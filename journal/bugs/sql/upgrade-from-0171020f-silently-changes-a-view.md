# The upgrade from 0171020f silently changes some views

Status: open

In short: Nothing stored says which release made a view.

2027-01-10. Found by an independent model review of the fixes to policies and dumps.

**How it showed.** An unnamed `(SELECT * FROM one)` now has its column's name. Beneath a view's outputs, that captured an outer name, became a key of a `NATURAL JOIN`, or named a key in `to_jsonb`. By reading, so it is for a view that names its columns and sorts by that name. `system.old_views` was empty.

**Cause.** [Both meanings](upgrade-from-0171020f-breaks-unlisted-views.md) fit such a view alike, and two releases share one dialect. A tie goes to today's.

**Not tried.** Refusing every tie would refuse the same views of b35764360, which are right, and needs a new dialect to spare new ones.

**Test.** None: it needs a new archive of 0171020f.
