# Tables and views that earlier builds defined keep their faults (open)

2027-01-05

**How it shows.**
- A table that an earlier build made by `CREATE TABLE AS` [still rounds later writes](table-from-a-query-rounds-later-inserts.md) to the scale of its computed decimals: 0.25 is saved as 0.3 in a column made from 0.5.
  Make the table again from itself, with a cast to the `NUMERIC(p,s)` that it should have.
- A view that 43ed0e0 saved answers rightly, but lists the types that its sums and averages had then. `CREATE OR REPLACE` holds it to those, and so refuses the view's own text (42P16). Drop it and create it again.

**Cause.** The catalog has only the types. Nothing says whether a column's scale was declared or inferred, and a declared one must round, so for the tables no fix is possible.
The views' types could be worked out again at the upgrade. That was not tried.

**Test.** `OldFolderTest.anOldViewCanBeReplacedByItself`, which is expected to fail. The tables have none, since the archived folders hold no such table.
