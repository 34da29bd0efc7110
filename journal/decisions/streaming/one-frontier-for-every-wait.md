# One frontier for every wait

Status: current

In short: five seals become boxes carried along every edge, and looked at mostly when a query stands still.

2027-01-05. Only 158 of 286 queries sent all their certain rows while a partition or a segment was held (55%). There were five seals, each inferred for one shape of plan.
The first that matched won, a join or a cast voided it, and no rule gave the start of a window or an unmatched row. Nearly all of the 128 misses had one cause:
the catalog said what the late rows could be, and that did not reach the step. [Frontiers](../../../engine/docs/frontiers.md) describes what replaced them.

## Inferred, or computed
| option | |
|---|---|
| More seals, each inferred for its shape, and an OR of them | Two rounds of that had reached 55%. Each new shape needs a rule in the planner, the checker and Coq. Not built. |
| Sets of splits on every edge, as first sketched | A step needs to know what a split can hold *after* the steps between, so it needs the boxes anyway. Not built. |
| **Boxes, computed as the query runs, over the physical plan** | 91% at its first run. A certificate now only says which reasons a step may use. |

Computing them at run time made most special cases vanish. `ROLLUP`, a full join's merged key and a day of the month need no rule, since each is simple within one box.
The planner's tracing survives only as a forecast, which picks the label and how often to look. A mistake in it can cost time, but no row.

| after | small tables | shuffled as if large | random plans |
|---|---|---|---|
| separate seals | 158 | not measured | 242 of 385 |
| frontiers | 261 | | 310 |
| shortest distances (4), and partitions of unlike counts that rule each other out (2) | 267 | 185 | 310 |
| more thresholds (3); reducers follow without a prospect; keys of unlike widths are co-located | 270 | 209 | 310 |

The target was 272. A count of distinct values that has seen its whole range would add three, and `LAG` beyond a late segment three more. Neither fits the theorem as it
stands, in which what a row sees does not depend on the other rows, so both wait. Large tables are the real gap: unmatched rows of shuffled joins, and running totals in ranges.

## Paying nothing when nothing is late
Each old seal unpacked every segment as the query started, and did work for each piece. That was why they were used only where statistics promised something.
Now a piece clears some bits. Boxes are made when someone looks, from pages' summaries where no split has touched a page, and without a prospect nobody looks until the query stands still.
A second walk of the placed plan adds the following, and moves no step, so no recorded plan changed.

Reducers are different, since a pass there fetches all earlier states again. Without a prospect they wait for a standstill of 200 ms and a quarter of the query's age,
by when a slow node has been hedged. That also ended the passes at 2 s and 8 s for a daily `count(DISTINCT)` on reducers: its days now leave early only in such a standstill.

Measured on five nodes that shared sixteen busy cores, so only processor time means much:

| | separate seals | frontiers |
|---|---|---|
| the freight mix, 10 million rows: processor seconds in four rounds, both builds at once | 13.9, 12.3, 10.8, 8.6 | 13.8, 12.4, 10.5, 8.6 |
| `distinct_keys` at scale 0.1: processor milliseconds on each node | 624, 805 | 622, 844 |
| `latest_per_customer` | 280, 348 | 246, 331 |
| `sealed_window` | 420, 523 | 521, 441 |
| `sealed_totals` | 374, 371, 320, 319 | 288, 347, 348, 359 |
| its first row, as a share of the time to final, in six runs | 9% to 16% | 11% to 23% |

The mix was `./tideline bench --conditions healthy --per-kind 25`, and the rest `./tideline bench large alone,sealed --scale 0.1 --nodes 5 --only NAMES`, by a build that had other changes too.
The later first row is not explained. That plan runs in key ranges and has no seal, so no frontier is worked out, and the two runs with the most repeats disagreed (13% against 9%, 11% against 12%).
It should be measured again on a quiet machine, and so should the tail with a slow node, which was not measured at all.

With two million segments, one look at a scan took 45 to 155 ms of processor time while most were unread, and 3 to 8 ms once a hundredth was left. A slow look is followed by a rest.

## Only ever shrinking
A reducer's pass gives the groups that meet this condition and not the last, so conditions must only widen. Merging boxes spoils that: with fewer left they merge differently.
Scans therefore merge along a fixed tree, and above a join, where that is not enough, an earlier condition stays as an alternative until a later one covers it.
A margin must not dip either. Its count of late values is added up split by split, because the lesser of a segment's late rows and all its values can stay the same while the sum falls.

## Wrong guesses
- That one count of rows for a box would do. `TightMarginTest` has one late NULL, which then cost the key that is safe by one. Boxes count values, column by column.
- That partitions of unlike counts could be left for the condition to sort out. A join then made boxes that no row can be in, and merging them with real ones lost the partitions.
- That tracing a value down the plan was cheap. `max` over forty layers of `x + x - x` wrote out 3^40 terms, which a test of greedy queries found.
- That a followed step makes the label `sealed`. A DISTINCT without a prospect promises nothing, and the checker of labels objected on one seed in a thousand.
