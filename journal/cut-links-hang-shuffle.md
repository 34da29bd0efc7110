# Workers that were cut off from their peers stalled a shuffle

2027-01-05

## How it showed
Found by an independent review of 82c65289. Two of five nodes reached the gateway and no other node. A query of a second had no answer after two minutes.

## Cause
Nothing remembered which pairs could not talk. Pieces were made again on cut-off nodes, and reducers moved to them in rotation, at up to 30 s for each step.

## Fix
A reducer that gives up names the holders that it did not hear from. Of each such pair, the query blames the node with more such trouble (`UnfitNodes`), with hedging on or off. That node gets only splits that nobody else can do, and what it holds is made again.
A split that has been given up twice is reduced on the gateway, which reaches every holder.

One of 12,000 new seeds then showed another hang. A relay missed the news that some pieces had been made again, and since their old holder answered it, never complained. A relay whose reducers
have waited 5 s for such pieces now asks the gateway. No work was being redone there, so the watchdog did not see it.

## Test
`CutLinksTest`, which also adds cut links to the random faults of the simulation.

## Cost
Each query finds this out for itself, in 3 s or more. A node that is blamed only for being overloaded does little more for that query.
