# An upgrade shifted a view of system.columns

Status: fixed

In short: a view kept a built-in relation's columns by their places.

2027-01-10. Found by an independent model review of the upgrade.

**How it showed.** A view of 0171020f that names `refuses_rounding` read `is_identity`.

**Cause.** That column was put in the middle.

**Fix.** Built-in relations' columns are found by name, also for views from before sources were noted. One that is gone gives 55000.

**Test.** `OldSelectsTest`.

**Cost.** None.
