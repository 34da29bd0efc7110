# A full catalog refused a drop

Status: fixed

In short: what is dropped and kept gets a longer, hidden name, and that counted as growth.

2027-01-10. Found by an independent model review of limits. b35764360 has it too.

**How it showed.** On a full catalog, `DROP COLUMN` got `53200`, "Drop some". Under `keep_history` so did `DROP TABLE`.

**Cause.** Only growth is refused, but a dropped column is renamed `(dropped 1)`, and a kept table moves to a schema of its own. Each character counts eight bytes.

**Fix.** Growth that is no more than that of the hidden names is allowed. It goes by the states before and after, so it holds for a cascade or a block too, with no list of statements. Each table or column is hidden once, so the excess is bounded.
The test found a twin: a table from before owners has its grants written out by its first change. That is allowed too.
The command says whether this rule holds for it. A drop that an earlier build refused is still refused on replay, or a table that its owner still uses would vanish.

**Test.** `BudgetTest.whatIsKeptUnderAHiddenNameCanBeDroppedToo`.

**Cost.** One more component in revision 14. A kept table frees its room only when its past expires, as before.
