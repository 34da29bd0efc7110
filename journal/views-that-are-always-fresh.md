# Materialized views that are always fresh

2027-01-08

## The problem
A daily rollup of a billion rows is computed in about half a second, and should be read a hundred times as fast, on any snapshot, at no cost to commits.

| option | verdict |
|---|---|
| Pin the workers' [kept states](keeping-states.md), and nothing else | Those gave 10 to 14 times: a read still names thousands of splits. Kept as the second level. |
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
A run on a billion rows was cut off before it had reported, so the hundredfold is not shown.

Commits took 15.8 ms with the view and 11.4 without. But the first were timed earlier, on colder code and between reads of the view, and no commit runs any code for a view. The benchmark now alternates them.
