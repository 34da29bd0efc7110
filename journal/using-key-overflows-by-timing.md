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

**What remains.** The first error stands if the seed or the step holds a `LIMIT` with no order, a window with ties or another `USING KEY`, since two copies might then differ, or if the
query cannot start over. The outcome is then the right answer or the error, as before.
