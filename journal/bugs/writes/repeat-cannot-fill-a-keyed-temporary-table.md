# A repeat could not fill a temporary table with a key

Status: fixed

In short: every table was taken for the repeat's.

2027-01-10. Found by an independent model review of keys.

**How it showed.** Under a load id that was taken, a write to such a table got `40001` for ever, or kept its duplicates.

**Cause.** The keys of a repeat are not checked, since it saves nothing. But no load id covers a temporary table.

**Fix.** Only lasting tables are passed over.

**Test.** `WriteDoorTest.aLoadThatIsStagedUnderAKeyCanBeRepeated`.

**Cost.** None.
