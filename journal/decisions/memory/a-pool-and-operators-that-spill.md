# A pool, and operators that spill

Status: current

In short: grants, revocation, being crowded out, and a window over a partition on disk.

*2027-01-05. Replaces "spill the exchange, not the operators" in [More than fits](more-than-fits.md). Its rule for grants is replaced by [Every task waits for a grant](every-task-waits-for-a-grant.md), and its figures by [A crowd, and a full pool](a-crowd-and-a-full-pool.md). The rules are in [Memory](../../../engine/docs/memory.md).*

## The problem
Queries had a fifth of `--memory`, and passing it was an error. Small reducers kept most operators within that, but no hash divides one key, a window without
`PARTITION BY`, or a crowd. Of six heavy queries at once on five nodes, two or three failed with 53200. At a tenth of the large benchmark's size, 13 of its 38 heavy queries failed alone.

## Who gets memory
Nobody may block: decisions are made on one control thread, and the simulator has only that one. So revocation is cooperative. An operator asks after each
batch, which costs two volatile reads unless its size has changed, and a refusal means "spill now". A callback serves holders that may be idle.

- **Grants alone** would need sizes that nobody knows in advance. They are used only to keep large tasks few, two on a core. Their idle part stays with the cache.
- **Revocation alone** leaves what cannot spill, such as broadcast tables. Forty broadcast joins at once on simulated nodes of 1 MB ran out of room 393 times.
  Waiting while holding memory can deadlock, so the loser lets go of everything: a worker drops the job, which its scheduler already treats as a lost message,
  and a gateway starts over after a random pause. The pool tells this from a query that is too large alone by adding up that query's own reservations.

## How each operator spills
- **Grouping** writes its whole table out and starts again, with a column that says how far each group has left. Freezing the table and sending only new keys to disk
  would keep some rows streaming, but gives no memory back. It was not built.
- **The join** must take over from a symmetric join that has sent rows. Keeping old and new rows apart on disk needs three joins for each partition. Instead each row
  carries its history in one more column, everything is joined afresh, and pairs of two old rows are dropped. That repeats at most the work already done, and the
  grace join knows nothing of it. No partition stays in memory, as it would in a hybrid join, so a join slightly too large writes all its rows once.
- **A window's partition** on disk is read by one cursor for each edge of a frame, and the segment tree's levels are paged too. The same tree serves partitions in memory.
- **An unproved aggregate** is sorted and folded, and its one state is merged with the empty one, which needs no law.

Processor time in memory, in ms, before and after (best of nine, four runs each, on a machine with a load of 45 on 32 cores):

| | grouping | join | `EXCEPT ALL` | sort | window | window of one partition |
|---|---|---|---|---|---|---|
| before | 44-87 | 91-146 | 51-90 | 60-72 | 269-342 | 156-167 |
| after | 39-53 | 83-127 | 67-110 | 58-95 | 249-346 | 145-169 |

The ranges overlap everywhere. `EXCEPT ALL` may be slower; the noise was too great to tell.

## On real nodes
One run each, unpinned, on the same busy machine. Every answer of the benchmark was checked against DuckDB.

| | result |
|---|---|
| `./tideline bench large crowd --scale 0.1`: sixteen heavy queries at once, eight nodes of 2 GB | all right. Lookups beside them: p99 749 ms, and 442 ms once urgent work got a thread of its own. The target is 250. Full collections took up to 310 ms. |
| `memory`, likewise | resident size 97% of `--memory`. Those queries held only 40 to 45% of it, since reducers are small. |
| four windows over 40 million rows and two groupings of 30 million keys, through one gateway | all finished in 31 s, with 1,941 MB resident of 2,048. The pool's accounts reached 1,681 MB of its 1,331. |
| `state --nodes 5 --scale 0.1`: nodes of 512 MB, with pools of 93 MB | 75 of 75 right when time ran out: all nine operators up to 0.42 times the cluster's memory, which is 2.3 times its pools. Five times was not tried. |

On those smallest nodes a quarter of the time went to full collections, and a full join with a hot key took up to 68 s; one run of it hedged 12,000 tasks.

## Wrong guesses
- That revoked memory comes back at once. A sort that is giving its rows cannot stop, which is how the accounts passed the pool's size. Work that can start again is now crowded out at 17/16.
- That any operator may spill. One that subtracts the rows already sent held back all the others once it had, and a recursion would have ended early. Those are pinned.
- That a gateway step's memory shows its size. One that has spilled looks small, so spilling now counts as outgrowing the gateway.
- That spilling operators would end 53200 for size. The sweep in `CrowdTest` found rows that the gateway keeps for workers, which cannot spill. Their steps now fall back to the gateway.

## A storm of fetches
With every held piece on disk, 3 of 3,000 seeds of `SpillingOperatorsTest` (1154, 1430 and 2732) ended in a storm of fetches. None gave a wrong row. A slow holder seemed to be
answering only readers that have given up. Dropping the requests that had not been repeated for a second, with at most three reads for each core, cured two of them,
but brought storms to 2 of 600 seeds of `LittleMemoryTest`, which had none. It was not kept. All three pass now: see [when there is nowhere else](../coordination/redo-or-second-copy.md#when-there-is-nowhere-else).
