# A prepared load was called saved, though it never was

2027-01-09. Found by an independent model review of load ids.

**How it showed.** A block made an empty table under an id. The load that filled it and swapped it in got `23505` on another connection. So did a script that started again after its preparations.

**Cause.** Every refused block was called saved, and any empty write passed for a first try at its table.

**Fix.** `23505` needs rows under the id in a table that the transaction writes to or would take rows from. Anything else gets `55000`. A load of rows repeats an empty write only in what both set out to remove, so the swap is saved.
Keeping `23505` for two tries with no rows was rejected: a finished empty load looks just like the preparation for one that never came.

**Tests.** In `LoadIdRulesTest`: `aLoadIsNoRepeatOfTheEmptyWriteThatPreparedItsTable` and `anIdThatSavedNoRowsIsNotCalledSavedToALoadOfSome`. Also `RandomRepeatsTest`.

**What that broke.** A model review against the contract found that the repeat of an empty load now got `55000`, where it must succeed or get `23505`.
The two differ after all: a load has a write that could have brought rows, and would then have taken the id. A preparation has none, or only `WHERE false` or `LIMIT 0`.
The gateway now says which it is, and the repeat of a load with the same tables and names gets `23505`, unless it now brings rows, which were never saved.
Letting such repeats succeed and change nothing was rejected: a script would go on to fill a staging table that had not been cleared.
See `LoadIdRulesTest.theRepeatOfAnEmptyCopyIsCalledSaved`, and the one after it.

**Cost.** A component of `Load.Removals` in revision 12, and a mark for each name that an empty load removes. A repeated preparation that would take rows away gets `55000`, so a person must look at it.
