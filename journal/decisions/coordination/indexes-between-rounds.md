# Indexes between rounds

Status: current

In short: a round costs what its own rows cost, and a shard stays at home.

2027-01-05. Replaces two choices of [Recursion in rounds](recursion-in-rounds.md): reading everything again in each round, and copying the edges twice.
[How it runs](../../../engine/docs/recursion.md#how-rounds-run).

## The problem
Every round read all the edges and all the rows found. Shortest paths over 50 million links take 28 rounds, of which only eight derive over three million rows,
and yet each read the 50 million. At a fifth of the large benchmark's size, `reach_with_origin` took 0.95x DuckDB's time. And most of a round's cost
was the same whatever the round found, so the long, narrow beginning and end of a search cost nearly as much as its middle.

## Options
| option | verdict |
|---|---|
| Long-lived shards that send rows to each other | Not built, as twice before: a dead node takes its shard with it, and nothing can be retried. |
| Store the edges so that a round reads only the pages that it needs | Not built. A frontier of 1% of the vertices touches every page. |
| Combine derived rows before they are sent | Not built. A node derives an eighth of a round's rows, so few of a row's duplicates meet there. |
| Join in the task that finds the new rows, for one barrier in a round and not two | Not built. The task would have two outputs, and a piece has one. |
| **Keep each shard's hash tables on its node, as a cache** | Built. The shuffles remain the only truth, so retries, recomputation and the ledger are unchanged, and a shard whose index does not fit runs as before. |

**What makes the cache safe.** An index of edges never changes. An index of found rows carries the number of its round. Derived rows go straight into it, before anyone knows
whether the attempt will count, which saves a second table and a second probe. That is sound because every attempt at a round adds the same rows, and they stay marked as new
until the next round starts. A node that missed rounds fetches only their outputs. An index cannot go back, so an earlier round that is done again replaces it.

**Which tables.** The first build (`0a23584f`) kept the engine's ordinary join and group tables. But a round comes back to a table that has left the processor's cache, and
36% of the samples were two loads in the group table: the slot, and the key that it points to. `6a9e25f5` put found rows of numbers whole into their slots, and sorted the edges into
adjacency lists of ints. By arithmetic that halves their memory too. Text, doubles and NULLs among the found rows still use the group table.

| one node's CPU seconds, second run after a start | ordinary tables | packed tables |
|---|---|---|
| reachability with origins | 9.7 and 11.7 | 8.6 |
| shortest paths | 8.4 and 7.4 | 4.7 |

**Shards must stay at home.** The scheduler's habits all assume that any node can do a reduce split as quickly as any other. With indexes, a hedge makes another node fetch and index a
shard's edges, and it needs the late node's own rows first. The first builds made hundreds of hedges in a healthy query. Now nobody steals a shard, a failed task is tried
once more where it was, and a late home is waited for until a tenth of the query's age has passed. Then it is given up as a whole. Each shard has the same stand-in in every round, so the chain of
redos builds each index once. With 16 shards on each of eight nodes, a lost node adds at most 3/16 to another's work.

**The edges are shuffled once** if their indexes should fit, since they are then read once. The copy to their homes took 0.6 s of 7.

**Waves hand over sooner.** The gateway counts what the rows that it has already found will derive, and not only what has arrived. Waves that scan all the edges for a
few thousand rows now hand over too. The gateway's work is still thrown away. It is about half a second below, and most of it would not be worth carrying over, since the same hops
take 10 to 30 ms each in rounds.

## Measured
Eight pinned one-core nodes of 2 GB, and 50 million links made like the large benchmark's. The machine's load was 80 to 140 on 32 processors, so trust CPU time and large ratios only.
Each figure is the last of two or three runs after a start. Both builds gave the same counts and sums. `96485a68` also has other work of the same day, on the shuffle and the JVM's options.

| query | found | `eec923f` | `96485a68` |
|---|---|---|---|
| reachability with origins | 51 million pairs | 9.7 s, 66 CPU s | 4.9 s, 27 CPU s |
| shortest paths | 12 million places | 17.5 s, 87 CPU s | 3.6 s, 20 CPU s |
| plain reachability | 12 million places | 4.7 s, 26 CPU s | 2.2 s, 11 CPU s |
| a band of 300 hops, 6,000 wide (`eec923f` only cold) | 1.8 million | 15.7 s cold | 12.4 s cold, 6 s warm |
| the first, on nodes of 512 MB, where few indexes fit | | not run | 19.6 s cold |

| shortest paths, one run each | healthy | 1% of tasks fail | and a node turns 20x slow at 2.5 s | or is killed then |
|---|---|---|---|---|
| `96485a68` | 5.0 s | 6.3 s | 5.3 s | 4.7 s |

In another run, a node was killed in round 16. Its share of the edges and of six rounds was made again in 0.47 s.

`./tideline bench large duckdb,gateway --scale 0.1 --only recursion --repeats 5` checks the answers against DuckDB. It gave 0.63x DuckDB's time before and 0.51x after, with 607 and 721 MB
of messages before and 269 and 187 after. The nodes were busy only half the time in the second run, under a load of 116, and a repeat of `reach_with_origin` took 2.0 s where that run had 3.2.

**Not measured:** the full size, and sixteen nodes. At this size about 0.9 s does not shrink with more nodes: the start on the gateway, and the narrow rounds.

## Wrong guesses, and what failed
- **I expected many small shards to be free.** Each of 128 shards asked eight nodes for a few rows, so an empty round took 40 to 50 ms, and a deep recursion on a lossy network ended in a storm of messages
  (`RoundsTest`, seeds 6 and 119). I first blamed the long lists of pieces, and joining those changed little. Now each node gathers a narrow round's rows at one go, which takes 15 ms in all.
  Found rows are also cut finely only once a round is wide or they are large.
- **I expected run-ahead to be obsolete.** A round still costs 15 to 30 ms, and a hop along a chain in waves under one. For the band above the two are about equal. So it stays, and
  now rests if the clock shows it slower than the rounds.
- **A node that paused once lost its home for the whole query,** since homes were chosen among the nodes that had not been slow lately. All now get one.
- **A false verdict is still dear.** If the scan of the edges gives a healthy node up, its shards are indexed elsewhere, and again when it is forgiven. That is why the run above with failing tasks was the slowest.
- **A step's table could fill a 512 MB gateway between two checks of its size,** and the query got 53200 in two runs of three. Running out of room now moves the recursion as well.
- **`ON src = place + 1` was a nested loop,** because the key might overflow. It is now computed only if some edge exists, as outside recursions. That guard has a `LIMIT 1`, which stopped the query from
  ever starting over, until a limit on rows without columns was counted as repeatable.
