# A first swap was called already saved

2027-01-09. Found by an independent model review of fixes to load ids, from reading.

**How it showed.** One block filled `t_new` from another table. A second, under the same id, dropped `t` and renamed `t_new`. It got `23505`, and `t` kept its old rows.

**Cause.** [The guard for rows whose source is gone](repeat-drops-its-rows-though-their-source-is-gone.md) also met renames, which lose no row.

**Fix.** It holds only for drops.

**Test.** `LoadIdRulesTest.aTableThatItFilledFromAnotherIsSwappedIn`.

**Cost.** None.

**Still open.** Such a second block gets `23505` if it drops or renames a column of that table, or sets its retention. The catalog cannot tell it from a repeat. `andItsColumnIsRenamed` is expected to fail.
