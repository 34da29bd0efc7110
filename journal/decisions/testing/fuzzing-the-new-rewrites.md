# Fuzzing the new rewrites

Status: current

In short: what limits the fuzzer, windows that settled ties apart, and a plan that doubled with each join.

2027-01-08

A dozen rewrites had come with few fuzzed queries. The current figures are in [the evidence](../../../verify/acceptance/README.md#the-query-fuzzer).

## What limits the rate
We expected the harness or PostgreSQL. On three cores it does 35 to 40 queries a second, of whose processor time the five nodes take 95%, PostgreSQL 3% and the harness 2%.
A run has 30 tasks on average, and 80 through the node that applies every rewrite. Those tasks are what is being tested, so we left it. `fuzz.once` would halve the cost, but also the runs.

## What it did not reach
The first 12,000 queries all agreed. But the grammar had no shape for several rules, such as two sums of shifted integers, or a pivot by a lookup table. `Shortcuts` now has nine such shapes, for one seed in twelve.

Reuse was on, and could hardly happen: a result is kept from 4,096 rows up, and reused at its third sight. Three nodes now keep any split's, and one query in twenty runs four times. Two thirds of those reuse something.

## What it found
Two mismatches came in the next 114,000.

**Seed 911057930, a wrong answer.** `lag` and `row_number` had the same `OVER (ORDER BY grouping(r, l), ...)`, and saw tied rows in different orders. Each call of `GROUPING` got a column of its own, so the windows were not equal, and each settled its ties by other columns.
Trying 16 other kinds of key showed the same for any with a subquery. Equal `GROUPING` calls now share a column, and a window's keys are bound once for each text. The fault was older than any of the new rules.

**Seed 911092159, a timeout.** It looked like a hang under failing tasks, and was a plan of 8,597 steps for ten joined tables. `PassKeysDown` limited the size of the side that it copies, but sent the copy to every scan with that key, those of earlier copies too.
Only the node that ignores costs went so far, but nothing bounded the others either. One join's keys now go to at most 16 scans. In `PlanGrowthTest` the plan grew 241-fold, and now grows threefold.

With both mended, 54,000 more agreed. The next 111,691 had two more timeouts, which are not mended. Seeds 913039281 and 913051332 have about 3,800 and 6,000 steps even on a node that minds costs, since decorrelation copies the outer plan.
With shrunken thresholds they start over, and take over 11,000 tasks. Both end with the right answer. A dependent join that shares the outer rows would mend that.

## Other runs
These found nothing. The first two had every rewrite forced on, through `TIDELINE_JAVA_OPTIONS`, since their queries can fail and the fuzzer's mostly cannot.

| test | size |
|---|---|
| `SameAsPostgresTest` | all its written cases, and its random ones from seed 920000000 |
| `RandomValuesTest` | `fuzz.count` 20,000, from seed 940000000 |
| `ReuseFuzzTest` | 1,000 seeds from 930000 |
