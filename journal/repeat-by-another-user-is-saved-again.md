# A repeat by another user is saved again

2027-01-06. **Open.**

**How it showed.** An independent check of the promises found that the contract had been narrowed to repeats "by the same user into the same tables". Promise 29 has no such condition, and the contract's words are restored.
If a load gets `40003`, and a colleague sends the very same write under the same id from another login, its rows can be saved twice. Repeat a load as the user who began it.
A write under that id to other tables is saved too, but that is another write, and adds no row twice.

**Cause.** An id belongs to its user since [another user's id swallowed a load](user-without-role-swallows-a-load.md).

**Why it stays.** The catalog keeps no digest of a load's rows, so it cannot tell a colleague's repeat from another load whose user chose the same id for the same table. Taking both for repeats loses acknowledged rows, which
is worse. Refusing both would let any writer block another's ids. Such a digest would change what the catalog stores, and has not been tried.

**Test.** `LoadIdScopeTest.theVerySameWriteIsARepeatWhoeverSendsIt` is expected to fail.
