# An upsert onto wide rows halted a node

Status: fixed

In short: Parts were cut by the size of the proposed rows, and the stored ones came whole.

2027-01-10. Found by an independent model review of keys.

**How it showed.** An upsert of one number for 15,000 keys, onto rows of 4 KB, halted a node of 512 MB. Other sizes got 53200 or 58000.

**Cause.** Each holder sent all its rows in one message, and the gateway boxed them, with no bound on either.

**Fix.** A holder stops at its share of the gateway's allowance, and says so. The statement is then written in parts: see [the decision](../../decisions/memory/keyed-rows-in-parts.md).

**Test.** `WideKeyedRowsTest.anUpsertOfOneNumberOntoWideRowsReturnsThemInOrder`. Two more there check that parts keep a statement's meaning.

**Cost.** Parts are written before the commit, as those of a large upsert are. So one that takes over five seconds may get 40001 from another writer of the same keys.
