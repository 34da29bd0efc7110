# A source's offsets are a step of its rows' commit, and nothing else about it is agreed

Status: current

2027-01-10.

## The problem
Events live in Kafka, and Tideline had no reader. A handwritten consumer that kept its offsets in a table was exactly once, but every firm would have to write, run and watch one.

## Where the offsets live
| option | why not |
|---|---|
| Kafka's consumer group | Two commits, so at least once. |
| A load id for each batch | A repeat must have the very same rows, and a new reader cuts its batches elsewhere. Ids also last only eight days. |
| A row in a table | Each commit would delete a row and add a file, and the table could be edited or truncated apart from the source. |
| The catalog's registry | Whatever is kept while definitions stay the same would be dropped twice a second, and each commit would sum the budget of all definitions. |
| **A field of the catalog's own, moved by a step that compares and sets** | Chosen. Backups and restores carry it with the rows for nothing. |

None of the others was built. The step was not admitted to a table's stream: a source already sends one batch each half second, so there is little to share.

## Who reads
Since the step refuses a second reader's commit, two readers only waste work. So there is no lease and no election. Nodes rank themselves by a hash, and each of the first three reads unless one ahead says that it does.
Gossip alone would not do: a node can be up and cut off from the brokers.

## Errors are not stored
A stopped state in the catalog would need a rule for which errors pass by themselves, a command to clear it, and erasure for the values that it quotes. Instead the reader tries again every two seconds.
Each cause is still there to be met again: the bad message, the topic's id, the leader's epoch at the offset. A reader holds on to a bad message, since one that began afresh would let other partitions creep on.

## Clauses, not a query
`AS INSERT ... SELECT ... ON CONFLICT` would be more general. But its text would need its names pinned as a view's are, and a key that came 5,000 times in a batch would need 5,000 statements. `KEEP FIRST`, `LAST` and `GREATEST` are merges, so a batch is cut down to one row for each key first. All rows are checked before that, or what is rejected would depend on where batches end.

## What Kafka's client does not offer
Read in the sources of 4.4.0.
- **No hook for addresses.** A listener on metadata is told only the cluster's id, and checking with an admin client leaves a race, and connects to unchecked brokers itself. So `ClientHooks` wraps the client's selector, by reflection.
- **No topic id on a record.** The consumer follows a topic that is made again, from the same offsets. The same hook reads the id that its fetches use.
- **No limit on a poll's bytes once they are decompressed.** A deserializer that throws ends the poll, and is asked again in the next.
- **No word when a leader cannot be reached.** Polls are just empty. So the reader asks for the partitions' ends every five seconds.

## What it costs
[The day from Kafka](../../../docs/evidence/working-day.md#from-kafka) took a median of 1,105 s of CPU on 32 cores. With appends by `COPY` and no upserts, b35764360 took 986 s, and missed the queries' targets in two runs of three.

## Wrong guesses
- That a source could just pass over a dropped column. Rebuilding one under its old name then saved nulls with no error, so the drop needs `CASCADE`.
- That a `BYTEA` is held as its bytes. The table of rejects refused the first message with a zero in it, and the source stopped, as it should.
