# A dead relay's work went on

Status: fixed

In short: workers finished a dead relay's job beside its stand-in's, so the rest of a scan was done twice.

2027-01-10.

## What happened
**The wrong guess** was that a relay's death loses its cell's merged state. It does not: a relay passes that up every 200 ms, and the stand-in is given only what the gateway has not counted.

But nobody told the workers. A node that reads from disk, or has under 8 million rows a core, is given its whole share at once. It went on with that, and sent the results to nobody.

## The fix
Once a second, a node looks at the relays that it works for (`RelayWatch`). One that has said nothing since the last look is pinged, and if it stays silent for a second more, its jobs are dropped.
That holds for a relay beneath a relay too. A relay that had only paused finds the node idle at its next poll, and gives it the work again.

The gateway could have had the stand-in withdraw the old job, about two seconds sooner. That needs a new message, and would not reach the relays beneath a dead one.

## Figures
`LongQueryFaultsTest`: 32 simulated one-core nodes, and a scan of 128 s. The node dies silently. Each cell has the time, and then the work, over a calm run's.

| who dies | before | after |
|---|--:|--:|
| a relay, halfway, with whole shares | 1.53; 1.25 | 1.04; 1.01 |
| the same, before a shuffle | 1.55; 1.26 | 1.06; 1.01 |
| a relay, halfway, with portions of four splits | 1.04; 1.01 | 1.04; 1.01 |
| a worker, halfway | 1.00; 1.00 | 1.00; 1.00 |
| a reducer, once the scan is over | not run | 1.17 to 1.22; 1.03 |

A worker's death costs nothing there, since the other cell has one scanner fewer and ends last. Three more seeds of each of the first four rows took at most 1.07.
A reducer's death costs more than its work, since only the nodes that share its partitions can do its scan again.

A trial on 32 real nodes was cut off after 290 s, before its calm scan had ended. It was meant to take 105 s, and made long texts for every row. We did not find out why it took longer.

A second trial used nested `md5` calls, on 32 one-core nodes of one 32-core machine, and killed the relay halfway. Each figure is the time over that of the calm scan before it.

| | b35764360 | cdf2c8550 |
|---|--:|--:|
| a scan of 10 s | 0.96, 1.03, 1.21 | 1.12, 0.91 |
| a scan of 100 s | not run | 1.07 |

**The old build did not show the fault in those short scans,** so the fix's gain has been seen only in the simulation.
