# A recursion in rounds worked out a subquery twice

2027-01-05.

**How it showed.** With `(SELECT id FROM tags LIMIT 1)` in its step, a large recursion gave some hops one tag and the rest another.

**Cause.** To run ahead through narrow rounds, the gateway has its own copy of the step, with its own copies of the step's other inputs. Nothing made the two agree.

**Fix.** It runs ahead only if every plan for those inputs gives the same rows (`Plans.hasOneAnswer`).

**Test.** `RecursionByTimingTest.everyHopSeesTheSameChoiceOfALimit`.

**Cost.** A recursion that is both large and deep, and has a `LIMIT` or a window with ties in its step, takes a round for each hop.
