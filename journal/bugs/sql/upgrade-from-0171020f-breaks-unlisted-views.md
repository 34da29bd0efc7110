# The upgrade from 0171020f broke views that it did not list

Status: fixed

In short: two forms changed their meaning, and the dialect stayed.

2027-01-10. Found by an independent model review of the upgrade.

**How it showed.** Views with `GROUP BY ROW(1)` or an unnamed `(SELECT * FROM t)` got 42803 or 42702. Others silently read another column.

**Cause.** 0171020f and b35764360 both store dialect 6, so no number tells them apart.

**Fix.** A view with either form is bound in both meanings. It gets the old one if that fits better the names of its columns and the columns that it reads. If it fails on a name in both, it is listed, and gets 55000.

**Test.** `OldSelectsTest`, with each release's own answers.

**Cost.** Each node parses each view once more. If both meanings fit alike, today's holds. So the trial is now [only for views that b35764360 has read](upgrade-from-0171020f-silently-changes-a-view.md).
