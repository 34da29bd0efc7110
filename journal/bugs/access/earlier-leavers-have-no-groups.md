# Those who left under b35764360 have no groups to keep

Status: no fix

In short: Their views still fail.

2027-01-10. Found by the model that made the fix which left it open.

**How it showed.** By reading. A view whose owner read through a linked group, and left the directory before the upgrade, gives `42501`.

**Cause.** That release forgot a leaver's groups, so [the fix](leavers-views-stop-working-for-everyone.md) has none to keep.

**Why it cannot be mended.** Neither the catalog nor the directory has them any more, and a guess would give her views rights that she may never have had. The views failed under b35764360 too, so the upgrade changes no answer.

**Test.** None: it needs a new archive of b35764360.
