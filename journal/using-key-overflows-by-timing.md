# USING KEY gave its distances or 22003, by timing

2027-01-05. Replaces what [Two answers that depended on timing](answers-that-depended-on-timing.md) leaves open of `USING KEY`.

**How it showed.** A place was reached by a dear leg and by a cheap detour. Going on from the dear one overflowed, and which node was late decided whether that was tried.

**Cause.** A row is followed as soon as it is its key's best so far, and any error in the step failed the query.

**Fix.** An error counts only if it comes from a value that is still its key's best at the end. On an error in a value, the query starts over with the plan that
`DeferStepErrors` makes: the step skips the rows that fail, and then runs once more, as written, over the best values alone. If that succeeds, they are the true
fixpoint. It is the same on the gateway, in waves and in rounds.

| option | why not |
|---|---|
| Catch the error where a row is followed | That carries on with a join that is half done, and works only on the gateway. |
| Compute in a wider type | There is none for doubles or long decimals, and it changes what division means. |
| Always use the second plan | It doubles the work of every such query. |

**Tests.** `RecursionByTimingTest.onlyTheBestValueOfAKeyCanOverflow` and `RoundsTest.anOverflowInAValueThatIsReplacedSurvivesFaults`.

**Cost.** A query with `USING KEY` that meets any error in a value runs its recursion up to three times. One that streams its keys from rounds takes the second plan at once,
since it might send too many to start over, and so runs it twice. Plans have one more function, `SUCCEEDS`.

**Inputs that choose their rows.** At first the error stood if the seed or the step held a `LIMIT` with no order, a window with ties or another `USING KEY`, since two copies might
differ. After an independent review, the binder settles the first two by sorting on all columns, as it does for a `WITH` query that is used twice. One `USING KEY` beneath is
copied like any input, since its best values are the same each time. `RecursionByTimingTest.norCanAWorseValueOverflowAmongLegsThatAreChosen` shows all three.
It costs this: such a `LIMIT` reads all its input, and so no longer ends a recursion beneath it that branches or joins; and with the second plan, the inner `USING KEY` runs up to six times.

**What remains.** The outcome is the right answer or the error, by timing, in these cases:
- `USING KEY` three deep, since each level multiplies the copies. `SameAsPostgresTest.norAboveTwo` shows it, and is expected to fail.
- An input that is a `LIMIT` over plain counting, which is left unsorted so that it ends.
- A query that cannot start over.
