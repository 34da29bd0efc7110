# A slower freight mix

Between 023b783 and 398d077, more than a hundred commits added catalog pages, rosters, a query queue, read-ahead and memory charging.
On an idle machine the mix's tail then rose by 18% ([the figures](../docs/benchmarks.md)).
A check on a busy machine had shown nothing, and could not have. **No fix has been shown to work.**

## What we know
These come from eight pinned nodes with 20 million rows on a busy machine, one run each
(`./tideline bench --rows 20000000 --seed 7 --query-seed 3 --warm-up 300 --per-kind 80 --conditions healthy,healthy,healthy,healthy,healthy`).

| typical query, in ms, in five rounds of 480 | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| 023b783 | 15.5 | 12.5 | 11.1 | 11.1 | 9.8 |
| 398d077 | 22.1 | 16.8 | 15.5 | 13.1 | 12.7 |
| 398d077, with `-XX:InlineSmallCode=1000 -XX:FreqInlineSize=150` | 20.3 | 14.8 | 13.2 | 12.7 | 12.2 |

- Once warm, a scan's first row comes about 1 ms later than it did, and a lookup's 0.3 ms.
- There is no one hot spot. In the gateway's profile at fd21811, the new work was in `Pruning`, `ScanSplits`, `PartitionRead` and `SplitQueue`, which each walk 800 small pages,
  and in the queue. A large query also waits one round trip for its seat.
- Cold nodes lose more. In one pair of profiles, a worker spent 36% more time in the optimising compiler, and 17% more computing, spread over many methods.

## Wrong guesses
- **That it was the unpacking of small pages**, which happened several times in each query. 398d077 keeps them unpacked, and made no difference that we could measure.
  What is left looks like cache misses, from following pointers for each page.
- **That it was only warm-up.** The gap shrinks, but stays. Less inlining made too little difference to adopt on one run.
- **That it was read-ahead**, whose threads do not appear in those profiles. Looking did find a bug: the scanner forgot its columns before they were asked for, so no column was read ahead (fixed in e2907f9).

- **That keeping an unpruned table's units would cure it** (5e4b6c5). In three more alternating runs the median tail was 7% higher than at 023b783, and the typical query 20%, with
  overlapping ranges. After the full table's long warm-up the p99s are as they were, which points back at the compiler for most of it.

## Not tried
Asking for the seat while the query is laid out, bisecting on an idle machine, and starting nodes from a cache of compiled profiles.
