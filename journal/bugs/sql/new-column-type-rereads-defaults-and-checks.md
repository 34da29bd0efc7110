# A column's new type read its default and checks anew

Status: fixed

In short: They are kept as text, in which a quoted constant takes its type from the column.

2027-01-10. Found by an independent model review of the outside interface.

**How it showed.** `DEFAULT '10:00+05'` lost its offset once the column was a `TIMESTAMP`.

**Cause.** The text was bound again under the new type.

**Fix.** `KeptMeanings` binds each check under both types, and casts the constants whose types differ. Casting all would break those that must stay bare, as in `TIMESTAMP '...'`.

**Cost.** As in PostgreSQL, a check that compares the column with a constant of its old type may have to be dropped first. We first refused a text's default for a number too, as PostgreSQL does, but that had always worked, and rightly.

**Test.** `alter.sql`, beside PostgreSQL.
