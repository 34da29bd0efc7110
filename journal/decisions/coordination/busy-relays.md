# A busy relay was taken for a slow one

Status: current

In short: patience goes by splits, and a race ends when the first relay recovers.

2027-01-10. The doubling is mended. Later, [splits were made as they are dealt](splits-made-as-they-are-dealt.md), and a relay's patience was capped at a second.

## The problem
At 60 TB a cell has about 330,000 splits. Its relay lists, sorts and deals them all in one decision, and is silent meanwhile. The gateway waited about 42 ms, and then started a second relay,
which was as silent, and a third. All ran to the end.

A trial at 0171020f gave each of two cells 330,000 tiny splits, on 32 real nodes that shared six cores. That decision took 0.2 to 0.8 s, and each split ran 2.6 to 3.4 times.
With 10 µs more patience for each split, each ran once, and the scan took 3.3 s in place of 7.6.

The simulation then showed a second fault, which needs no large table. One pause of 100 ms in a relay, such as a collection, had its cell do all the rest of a long scan twice.

## What was built
1. **Patience goes by splits.** A relay may be silent for 10 µs a split, if that is longer than usual. It is the larger of the two and not their sum, so nothing changes under about 4,200 splits a relay.
   A relay that breaks its connection, or answers no ping for a second, is still down and replaced at once.
2. **A race ends when the first relay recovers,** which is when it has spoken on time for 100 ms. The later relays are dismissed. If one of them has had splits counted, the first is dismissed instead, since it would do those again.
   No race is ended while a relay is stranded, or the gateway has taken over: that would begin a partition's deadline again.

These are from `BusyRelayTest`: 32 simulated one-core nodes that pay for each decision, one run each. Reads are over those needed. The trial on real nodes was not repeated.

| scan | before: ms; reads | after | which change acts |
|---|--:|--:|---|
| 25,600 splits a cell | 5,090; 2.10 | 1,658; 1.00 | patience alone: no second relay starts |
| 1,024 long splits a cell, calm | 3,016; 1.00 | 3,016; 1.00 | neither |
| the same, and one relay pauses for 100 ms | 5,567; 1.46 | 3,016; 1.01 | the dismissal alone: patience is as before |
| the same, for 200 ms | not run | 3,561; 1.08 | likewise |
| 256 short splits a cell, and one relay stops | 77 | 77 | neither |

## Options that were not taken
These were reasoned about, and not run.
- **Dismiss the second at the first word from the first.** A throttled relay speaks between its stops. Each word would throw away its stand-in's work, and a short query would wait for it.
- **Always keep the first.** After a long pause it would do again all that its stand-in had finished.
- **Have the relay speak before it lists.** That only moves the silence.

## A wrong guess
The first test of the pause passed without the fix. It compared with a calm scan on cold connections, and that scan had doubled its relays too.

## What is left
- A relay that keeps stuttering keeps its stand-in, and both do the cell's work: 5,785 ms and 1.50 reads, with stops of 580 ms in every 600.
- A relay whose listing takes over a second counts as down, and is doubled until it recovers.
- A large scan now waits up to that second for a relay that has stopped.

## Not built then: splits made as they are dealt
The longest decision is 160,000 steps for 1,024 splits, and 4,004,000 for 25,600: 156 a split. At the simulation's 20 ns a step, 20 ms allow 6,400 splits, and 330,000 take a second.

The passes are in `SplitRange.cut`, `SplitQueue.of` (a sort), `Attempts` (a copy, weights and replicas), and `Backlog` (one deal for each split). The design, which is untried:
- `SplitQueue` becomes a cursor: a heap of ranges, keyed by progress, or by the next segment's least value. A range has one set of replicas and knows its rows, so the nodes and the total weight need no split.
- A split gets its place on the agenda when it is drawn. `Attempts` grows by those, and the `Ledger` already needs only their number.
- `Backlog` draws at most about 2,000 in a decision, whenever a share holds under two portions. A job with fewer is dealt whole, as today.
- The hard part is whatever looks at all that is left. `Deadlines` and `Delays` must go by ranges, or an unreachable partition would be noticed only once drawn. The cursor must skip ranges whose nodes have enough, or a slow node's share would grow without bound.
