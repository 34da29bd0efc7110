# On eight nodes, commits and the queries beside them are slower than in the last release

Status: fixed

In short: with events arriving, commits took three times as long as at 0171020f, and queries' p99 up to twice. The causes were the wait for company and the keepers of dashboards, and small clusters now have neither.

2027-01-10. Three alternating runs on a quiet machine of 32 cores, all with the newer client. No answer was wrong, failed or cut off.

    ./tideline bench day --pin 0 --rows 20000000 --seconds 20 --seed 8317 --phases warm,settled,events --build CHECKOUT

| p99, ms | 0171020f | 837b6dfcd | the same, with `--audit` |
|---|---|---|---|
| settled: ad hoc | 71, 60, 62 | 64, 65, 55 | 64, 77, 61 |
| dashboard | 57, 51, 53 | 67, 54, 50 | 56, 56, 52 |
| lookup | 12, 13, 12 | 16, 15, 10 | 13, 19, 11 |
| with events: ad hoc | 99, 86, 76 | 95, 102, 115 | 124, 166, 120 |
| dashboard | 84, 70, 61 | 115, 77, 102 | 94, 127, 93 |
| lookup | 32, 26, 18 | 29, 19, 15 | 27, 24, 18 |
| commit | 62, 41, 39 | 183, 133, 131 | 137, 162, 148 |
| commit, median | 19, 19, 17 | 51, 46, 38 | 51, 52, 52 |

For commits the cause was the stream's wait for company, and then its one entry at a time. [Both have gone from small clusters](../../decisions/writes/who-waits-for-company.md).
For dashboards, the keepers' own queries are a guess.

The audit trail made ad hoc queries slower in all three pairs with events, by 22% between the medians, where 5% is allowed. The noise is larger than 5%.

## Without the wait
Three alternating runs again, with `--phases warm,events`. No answer was wrong, failed or cut off. The newer build also had [a limit on keepers' files](../../decisions/streaming/one-keeper-for-each-dashboard.md#a-step-costs-by-its-files), since taken back.

| median; p99, ms | 0171020f | 777260c88 |
|---|---|---|
| processor seconds that the host withheld | 99, 42, 4 | 81, 0.5, 0.4 |
| commit | 31, 21, 18; 85, 66, 37 | 28, 19, 20; 120, 50, 51 |
| ad hoc | 35, 26, 20; 127, 117, 79 | 35, 21, 22; 249, 127, 150 |
| dashboard | 29, 23, 16; 114, 96, 66 | 33, 20, 21; 244, 83, 111 |
| lookup | 8, 6, 4; 57, 42, 14 | 7, 4, 4; 46, 20, 37 |
| the nodes' processor seconds, in the 20 s | 140, 131, 100 | 155, 115, 119 |
| of those, compiling | 46, 48, 28 | 59, 40, 41 |
| computing | 42, 39, 33 | 34, 31, 30 |

So commits' median is as it was, and their p99 near it. The queries' tail is not. Between the undisturbed runs, the nodes compute less, and compile 12 s more: a third of all their time, a minute after their start.
The slowest queries come in bunches, at 8.6 s in all three of the newer runs and at 19.7 s in two, so something stalls them together. In the quiet runs no collection took over 25 ms.
The compilers and the keepers' refreshes, which come every 10 s, are the suspects. A longer day would tell whether it is only the start.

On five nodes that shared four busy cores, one day of 450 s turned the audit trail and the keepers on and off, every 30 and 60 s. Each side had over 3,000 queries.

| all queries: median; p90; p99, ms | off | on |
|---|--:|--:|
| the audit trail | 53; 178; 429 | 52; 159; 355 |
| the keepers | 51; 155; 322 | 55; 182; 459 |

The trail showed no cost, and the keepers a possible one. But the p95 of single stretches ran from 98 to 635 ms, so neither difference is proved, and 5% cannot be told.

A quiet machine [then showed that it was the keepers](../../decisions/streaming/one-keeper-for-each-dashboard.md#not-in-one-cell).

## Four disks a node
The same method found no sign of the dashboards of 10 to 24 s that an overloaded machine had shown. On five one-core nodes, each with four disks of 6 MB/s:

| beside long scans | c833682a5 | 837b6dfcd |
|---|---|---|
| dashboards' p99, ms | 780, 614, 945 | 1,157, 1,171, 832 |
| scans, % of the roofline | 54, 57, 52 | 41, 48, 52 |

So the later changes to whole shares and to like scans may have cost something. A p99 here is the worst of about 87.
