# Checking the promises again

Status: current

In short: outside checks that were wrong, and two late answers on an overloaded machine.

2027-01-08

A model that wrote none of the code ran the outside checks. [The results](../../docs/evidence/testing.md#the-largest-runs) show no wrong answer or lost write. This is what failed.

## Checks that were wrong
Copies were changed, and a second model checked that each is as strict.

| check | what happened | change |
|---|---|---|
| the probes of roles, and two scripts on load ids | `42501`, since a new writer can change only its own tables | A `GRANT` is added. |
| the probe of a timeout | In one run of two, its `i * j` truly overflowed after 219 ms, before the timeout of 300. | It multiplies as `BIGINT`. |
| [the paused commit](../bugs/storage/paused-commit-is-saved-with-no-copy.md) | The gateway committed within 0.4 s of the leader's death, before it could be paused. | The leader is paused first, and killed once the gateway is paused. The copy still shows the bug at 82c65289. |
| [the offset beside `now()`](../bugs/sql/offset-in-a-time-literal-is-ignored.md) | It expects `02:00:00` as the difference of two intervals, and got `1 day -22:00:00`. | None. PostgreSQL 15 gave the same at 22:26 UTC. The script is wrong in the day's last two hours. |

## Two failures on an overloaded machine
To save time we ran seven clusters at once, and an eighth of 40 nodes on cores of its own. A stress test of storage ran beside them. That was a mistake: the load average reached 620, and two runs did not finish.

Two separate clusters missed a limit of time in the same 32 s, while 630 to 980 threads were ready to run. In one, two queries of an unreachable partition got the right error after 21.5 and 26.9 s. In the other, a gateway answered no read for 32 s, under no fault.
That cluster answered 1 to 5 reads in each ten seconds then, and 86 in the next. Starvation is the likely cause. It is not proved, and the second part [has failed on a busy machine before](reviewing-stored-views-and-history.md#runs-under-faults).
Both were then run once with seed 734402 on a quiet machine, at 530fc259, and passed with 2,467 and 1,348 answers.

## Reading
The streaming verifier, backup's uploads, writes that a slow gateway passes on, masks in rewrites, borrowed segments and the kept past were read for ways to lose data. Nothing was found.
Erasure's bound has no slack for a join's kept state: a quarter, a half and a quarter make the whole, so a late sweep overruns it by its delay.

## What failed among the long tests
| test | cause | now |
|---|---|---|
| `FreshUpkeepTest` read three rows twice. | If another node has rewritten one of a deal's parts first, the deal masks that part's rows. The test read files without their masks, since it deletes nothing. Our first guess, that one partition's child was listed twice, was wrong. | It reads live rows. Under stress, 37 of about 1,100 runs had such twins. In all 37, no id was missing, and each partition had exactly as many live rows as distinct ids. |
| Two seeds of `RandomRestartsTest` waited for ever. | They never founded their second cluster, as only `init` now does. | They do, and pass. |
| The soak stopped at minute 20. | Its oversized join is answered, with about 300 million rows. That took 49 to 80 s in all its 18 runs on the full machine, and the soak waits 60. | Unchanged, and not run again. |
| 182 of 200 branches gave rows in 2 s. | [It measures the machine.](../bugs/memory/late-branches-wait-behind-a-missing-partition.md) | Unchanged. |
