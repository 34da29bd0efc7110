# Materialized views that are always fresh

Status: current

In short: merged states as of a commit, and the rows inserted since.

2027-01-08

## The problem
A daily rollup of a billion rows is computed in about half a second, and should be read a hundred times as fast, on any snapshot, at no cost to commits.

| option | verdict |
|---|---|
| Pin the workers' [kept states](../coordination/keeping-states.md), and nothing else | Those gave 10 to 14 times: a read still names thousands of splits. Kept as the second level. |
| Store the groups in a table that commits update | Every commit would pay, and would conflict with every other. Not built. |
| Keep merged states on the gateway, by the set of segments | Each deal or merge would spoil them, every few seconds under ingest. Not built. |
| **Keep merged states on the gateway, as of a commit** | A read adds the states of the rows inserted since, as [a subscription](subscribing.md) finds them. Upkeep spoils nothing. |

The inserted segments may be merged away and deleted, so each entry pins its commit for 15 seconds after a read. Following commits in the background would lift that limit, but every gateway would then read every insert for views that nobody is reading.

## Getting states out of a query
A switch on the plan's root would fail once placement put the grouping on reducers. One aggregate for each word of a state would do each merge several times. So a wrapper finalizes a state to one packed value, and all else is unchanged.

## Finding the view in a query
A view could be bound as a table and filled in later, as system tables are. Binding it as a plain view, and replacing a step that equals its grouping, costs a second binding. But it is right whenever anything goes wrong:
too many groups, an overflow in a column that is not read, or a transaction's own rows all leave the plain plan.

## Stored views
Truncating and inserting would let two refreshes of an empty view both add their rows. A refresh fills a new hidden table, and one step swaps it in and drops the old.

## Figures
On ten million rows, the rollup took 69 ms and its view 6.1, or 10 after each commit. A read of kept groups scans nothing, so those 6 ms should not grow with the table. They were not taken apart.

Commits took 15.8 ms with the view and 11.4 without. But the first were timed earlier, on colder code and between reads of the view, and no commit runs any code for a view. The benchmark now alternates them.

### On a billion rows
A first run was cut off at 130 s; a whole one takes up to 170. These three are at 21da665f, on 32 cores of an AMD EPYC: `./tideline bench streams --rows 1000000000 --subscriptions 40`, twice as it stands and once with `--cores 4 --pin 0 --memory 8g`.
They are medians in milliseconds, and [the manual](../../../docs/evidence/benchmarks.md#materialized-views) has the p99.

| five nodes of | computed | view, first on a node | no new rows | after a commit | after a delete | commit with the view | without |
|---|--:|--:|--:|--:|--:|--:|--:|
| one core | 2,243 | 410 | 3.4 | 7.4 | 112 | 9.7 | 9.8 |
| one core | 2,069 | 234 | 2.6 | 6.6 | 125 | 10.1 | 10.1 |
| four cores | 860 | 248 | 2.8 | 6.3 | 84 | 8.9 | 8.6 |

A read of kept groups did not grow with the table, and the hundredfold holds: 307 to 796 times, or 136 to 313 after a commit. More cores speed up the computing and hardly the read, so the ratio falls as the cluster grows.
It misses after a delete (10 to 20 times, and that read did grow, from 19 ms), and on a node's first read (3 to 9 times).

Once alternated, commits differ by at most 3.5% at the median. Their p99 was 5%, 0% and 17% higher with the view. The last is past the limit of 10%, but rests on the three slowest of 300.
Nobody reads the view between these commits, so what its readers cost a writer is not measured.
