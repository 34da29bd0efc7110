# DO NOTHING gave way to a row that was never saved

Status: fixed

In short: a statement that had counted 0 was forgotten, even if its own block's upsert had been in its way.

2027-01-10. Found by an independent model review of the write path.

**How it showed.** A block's upsert raised a unique code from 10 to 11, and its `DO NOTHING` of code 11 counted 0. Another session set the code to 20. The commit saved 21, and neither row with 11.

**Cause.** The upsert is resolved again at the commit, but the `DO NOTHING` was not.

**Fix.** A statement that has met a row of a waiting upsert is kept, and must count 0 again. One that has met only stored rows is still forgotten, so deleting those causes no conflict.

**Test.** `WriteDoorTest.aRowThatGaveWayToItsOwnBlockIsNotLostWhenThatChanges`.

**Cost.** That block gets `40001`.
