# What a gateway does before work leaves it

Status: current

In short: planning was slow because it pruned three times, page by page; a keeper is now asked beside it; more rehearsal gained nothing.

2027-01-10

## The problem
On 200 one-core machines, a large query of the working day was planned in 17 ms and had its seat 2 ms later. Its first work left after about 30. We took it for cold code, though a lookup was planned in 6 ms, snapshot included.

Six of those machines were profiled for two minutes, with events arriving, and were the gateways of about 165 queries.

| | |
|---|---|
| the session's thread: estimating the query's cost | 41% of its samples, once for the keeper and once for the seat |
| parsing; binding; rewriting and certifying | 2%; 12%; 11% |
| the gateway's operators: pruning a third time; counting the segments' rows | 11% of their samples; 6% |
| waits of over 10 ms for a keeper | 32, of 945 ms in all. Some were for panels that it had. |
| waits of over 10 ms for the snapshot | 40, of 1,021 ms in all |

The table has 800 partitions, each with one page of a few segments. Such a page has no marks of its own, so each condition followed a dozen pointers to each page's statistics, and a gateway finds none of them in the processor's cache. Each comparison of texts also encoded both.

## What was done
- **One array for each column.** If a table's pages are small and it has at most 16,384 segments, their statistics are unpacked side by side, and a condition is one loop over them. The array outlives small commits.
- **No pruning for the keeper.** Whether to ask goes by the tables' sizes and the partition key. The answer is ignored if the query proves small.
- **A small page keeps its segments' row counts,** in about 32 bytes.
- **The keeper is asked beside the planning and the seat.** A query waits for it only until 10 ms after the question, if it has its seat by then. So a miss costs two messages. A hit pays for a rewrite, and perhaps a claim, that it does not use. Over 64 KB of rows take a second question, so that they are not taken for silence.

One process on one core played the gateway of 200 nodes, after the usual rehearsal, with made-up records of 1.1 billion rows in 1,600 segments. Its messages went nowhere, and the processor's cache was emptied before each of the day's queries.
These are median ms of processor time, of one run each, on a busy machine.

| the gateway's query | | parse to certificate | one estimate of cost | placing and cutting | handing out | in all |
|---|---|--:|--:|--:|--:|--:|
| 2nd to 5th | before | 2.9 | 6.6 | 13.0 | 3.3 | 32.4 |
| | with the arrays | 2.6 | 2.3 | 3.8 | 2.5 | 11.2 |
| 6th to 20th | before | 2.6 | 2.3 | 5.0 | 1.8 | 14.0 |
| | with the arrays | 2.7 | 0.4 | 2.6 | 1.6 | 7.3 |
| 21st to 50th | before | 2.5 | 1.1 | 3.1 | 1.3 | 9.1 |
| | with the arrays | 2.3 | 0.2 | 1.9 | 1.3 | 5.7 |

"In all" counts two estimates before, as for a grouping, and one after. With everything above, a real node of five, with 1,600 small segments, planned its 21st to 50th queries in 5.2 ms against 9.5, and the next fifty in 3.8 against 6.1.
That is one run each, and the builds differ in other work too. The wait for the keeper can be timed only on separate machines, and has not been.

## What failed, or was not built
| option | |
|---|---|
| Rehearse a large cluster's gateway, with samples, 900 segments and relays (5c7b20c48) | The first query's work left after 10 ms instead of 55. From the second on there was no clear gain, even with every shape rehearsed, and the compilers were as busy. Taken back. |
| Rehearse sessions and the queue | Not built. On a real node they make the first query's thread take 140 ms. A lookup takes 3 to 4 ms there among the first 50 queries, 2 after 400, and 1.4 after 8,000. |
| Start a light query without asking for a seat | Not built. A leave that lasted from one of a gateway's queries to its next would let 200 start at once. The round trip takes 1.8 ms. |
| Bind on the node's own copy of the catalog while the snapshot is on its way | Not built. It would hide about 1.5 ms, and rights and errors would have to be checked again. Rewrites rest on the snapshot's bounds. |
| Keep more panels | Not built. By the day's generator, a third are groupings with few groups. The rest list rows or have up to 200,000 groups, and would have to be finished on the keeper. |

## What stands in the way
- **The snapshot.** A quarter of the queries waited over 10 ms for it. A read passes through three of its node's threads and a voter's, applies up to a second's commits, and may need a second round. Which of those it waits for was not measured.
- **A kept panel under commits** still takes two questions, and a small query on its keeper. Before these changes, 559 of 7,994 queries were repeats that ended as soon as they were planned, and so were probably kept. They took 43 ms, and the same texts 106 when they ran.
- **What is left is flat,** and bound by the processor's cache: about 5 ms here even after 200 queries. The largest part is a first frontier over all pages, for the queries that have one.

## Wrong guess
That it was cold code, because a lone gateway plans in 2 to 7 ms. A freshly loaded table showed nothing here either: with one segment in each partition, pruning was a twentieth of the session's time. It was half once a few commits had been dealt out.
