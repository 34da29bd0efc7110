# A first swap was called already saved

2027-01-09. Found by an independent model review of fixes to load ids, from reading.

**How it showed.** One block filled `t_new` from another table. A second, under the same id, dropped `t` and renamed `t_new`. It got `23505`, and `t` kept its old rows.

**Cause.** [The guard for rows whose source is gone](repeat-drops-its-rows-though-their-source-is-gone.md) also met renames, which lose no row.

**Fix.** It holds only for drops.

**Twins.** Such a second block was also refused if it dropped or renamed a column of that table, or set its retention. So was the swap, if the first block had begun with `DROP TABLE IF EXISTS t_new`, or more rows had come.
The rules took any change to what an id had touched for a repeat. Now:
- A name says what was done to it: a drop, a rename or a certain retention. Only the names of tables that lose something count.
- With no such name, an id guards a table that it made only against a drop, or a rename that sets others' rows aside. It guards a column only if it added it.
- A suspicion gives `55000`. `23505` needs rule 2, or an earlier commit with all of the transaction's names.

**What cannot be told apart.** A first `DROP` of what the id made is the very transaction that pandas sends in a repeat. It stays refused.

**Tests.** `LoadIdRulesTest.aTableThatItFilledFromAnotherIsSwappedIn` and the four after it, and `RandomRepeatsTest.whatFollowsALoadUnderItsIdHappensOnce`.

**Cost.** A component of `Load.Removals` in revision 12, so that older logs replay as they did. A rename takes twice the marks. One that revision 11 committed is not known by its name, nor is a retention; no release had that revision.
