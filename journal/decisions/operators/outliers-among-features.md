# Outliers among features

Status: current

In short: the tuned queries have flat profiles, so we timed 39 untuned ones and mended the worst. It also says where a query's time goes on 30 cores.

2027-01-10. This follows [Thirty cores](thirty-cores.md).

## Where the time goes
The portal on an idle virtual EPYC of 32 processors, at d1cfc558d, one run. The limit is a query's own processor time over 30 cores.

| geometric means, ms | time | limit | DuckDB | processor | DuckDB's |
|---|--:|--:|--:|--:|--:|
| five nodes of six cores: the wide table | 29.6 | 8.3 | 22.9 | 249 | 250 |
| groupings | 63.7 | 30.2 | 60.7 | 906 | 1,004 |
| joins | 61.9 | 20.5 | 68.5 | 616 | 873 |
| one node of 30: the wide table | 24.8 | 6.2 | 23.9 | 186 | 256 |
| groupings | 51.1 | 24.2 | 63.9 | 726 | 1,027 |
| joins | 44.1 | 15.7 | 67.1 | 470 | 894 |

So we use no more processor time than DuckDB, and lose by waiting. Its host kept the processors waiting for 6 to 13% of their time. A trace of tasks and messages, with 30 threads on four cores, showed three kinds of wait:

- **Fixed steps.** On five nodes `SELECT 1` takes 0.8 ms, a count of 100 rows 2.6, and one of ten million 4.6. Of that, planning with the catalog's read is 0.9, and the queue 0.3. No step is above a fifth.
- **Few splits.** `site_paths` finds its rows in five stripes. Each takes about 20 ms to group and 20 to deal, on one core, while 25 cores rest.
- **The barrier of a shuffle.** Nothing is fetched until the last piece is held. On five nodes `top_urls` takes 224 ms against 129 on one, and half as much processor time again.

In the heavy groupings no method has over a fifth of the time, and the collector has 4 to 22%. Table-wide codes would help only the three queries by `label`.

## The features
`bench kernels --workload features`, on one node of four cores of an overloaded Xeon, whose speed drifted by a third. All figures are ms of processor time, from one or two runs. Eight of the 39 took over twice DuckDB's time.

| query | the cause | the change | before | after | DuckDB |
|---|---|---|--:|--:|--:|
| `first_urls` | every text was read to compare it with the tenth best | the scan's test by codes, which only sorts by several keys had | 1,374 | 138 | 539 |
| `text_extremes` | every text was read | a stored dictionary is sorted, so only a group's best code is | 1,577 | 486 | 1,055 |
| `money` | `round` went through numbers of three words | longs | 627 | 141 | 276 |
| `by_hour` | a call, a date and a division for each row | days are remembered, and hours are divided in vectors | 376 | 129 | 255 |
| `unnested` | `ARRAY[a, b, c]` boxed each value | the kernel that one element had | 3,173 | 1,111 | 342 |
| `gathered` | three misses to reach each group's bag | a loop that fetches ahead | 8,056 | 6,622 | 2,699 |
| `either_list` | branches in `AND`, `OR` and `IS NULL` | none has a branch | 1,428 | 1,079 | 346 |
| `one_correlation`; the portal's `correlations` | fourteen words for a group | six, for integers below 2^20 | 1,024; 650 | 834; 562 | 606; 551 |

Three changes showed no gain beyond the drift: comparing with a constant by arithmetic, printing integers eight digits at a time, and looking up a text's arrays once for each batch.

## What stands in the way
- **`IN (SELECT ...)` under an `OR`** is three left joins, two of them only to tell NULL from false, which a filter does not need. That is for the planner.
- **`array_agg`** keeps a bag of texts for each group, and sorts each so that no order of arrival shows.
- **`unnest` of a constructor** packs its values only to unpack them.
- **Totals from the catalog** were not built. They would take 6 ms off two of the portal's queries, but many fault tests count rows to see that every copy can be read.
- **Fetching before the barrier,** and cutting a stripe among idle cores, are what the table above asks for next. Neither was begun.
