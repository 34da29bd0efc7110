# An upgraded view swapped day and month

Status: fixed

In short: a definition with no saved `DateStyle` was taken to have the usual one.

2027-01-10. An independent model review of upgrades made a view with `written::date` on b35764360, under `DMY`. That release accepted the setting, saved nothing of it, and refused `03/04/2026`. After the upgrade the view gave 4 March.

**Fix.** A definition now always saves its style. One without any reads only ISO, as it did.

**Test.** `StoredFeatures.assertNoMonthIsGuessed`, on the folder and the backup of b35764360. It was not run without the fix, but the reviewer's script was.
