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

## Still open
2027-01-06. An independent check of the promises failed its part `heavy-shrunken`. With two workers cut off, a recursion in rounds that took 94 s unharmed had 194,111 of its 312,500 rows after 400 s, on a very busy machine.
On a quieter one it ends rightly, but mostly stands still for 40 to 75 s, at 364a70c0 too.

It depends on the query's age. In the simulation, a recursion ends 5 to 12 s after such a cut if it is young, and 54 to 187 s after if it is a minute old. By our reading, a cut is learnt only when a fetch gives up, one reader at a
time, and that takes half the query's age, up to 30 s (`Fetcher`). That patience keeps an overloaded holder from being given ever more to make again, so we did not shorten it without the time to test that under load.
No fix has been tried. `CutLinksTest.norAnOldOne` is expected to fail.
