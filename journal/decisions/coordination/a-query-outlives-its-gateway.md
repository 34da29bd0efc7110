# A query outlives its gateway

Status: current

In short: a ticket, a second run, and fingerprints of the rows that were delivered.

2027-01-08.

## The problem
Analysts connect to all machines, so when one in a hundred is slow, the gateway is the main job's p99. On the working day, 46 to 82% of the queries of a 20x slow node's own clients went unanswered. A gateway that died ended its queries, however long they had run.

## The decision
Run the read again elsewhere, on the same snapshot, moment and seed, and leave out the rows that were delivered. [The manual](../../../server/docs/handover.md) has the mechanism. These were weighed on paper, and only the chosen one of each was built.

| question | chosen | not chosen, and why |
|---|---|---|
| What survives a coordinator? | Nothing but a ticket. | A replicated ledger taxes every query, to save one query at most its time again. |
| Where are repeats dropped? | On the encoded bytes, by whoever is nearest the client. One class serves the gateway, the shell and the proxy. | `SentRows` knows what left the engine, and not what arrived. It also assumes one plan, and two nodes may choose different join orders. |
| A `LIMIT` with no order | Any `n` rows are right, so rows that the second run did not choose stand in for as many that it did. | Sending the delivered rows back, to subtract them beneath the `LIMIT`, needs the rows themselves and an upload. |
| Sorted results | Fingerprints, as for the others, unless a `LIMIT` makes the answer a choice. | A count and a digest take no room, but fail if another plan settles ties differently. |
| Very many rows | A log of 16 bytes a row in mapped files, made into a table only after a fault. | Partitioned spilling would hold back every new row until the second run had ended. |
| The signing key | The hash of the catalog's history at the snapshot. It is stored already, and differs after an override. | A key in the catalog needs a new command. Clusters with certificates share no secret. A user can work out a key made from their own password. |
| Old snapshots | A checkpoint every two seconds and the log, and standbys only for reads that last. | Keeping every version costs memory for each commit. Telling standbys of every read costs messages. Pinning 30 seconds everywhere delays all deletion. |
| What a session holds | The node tells the client, in mementos. | The shell used to replay `SET` texts, and guess from command tags. A proxy would also have had to follow `Parse`, `Close` and `DEALLOCATE`, and could not have noticed that a prepared statement's columns had changed. |
| Who is slow | The node says, from how late an ordinary thread wakes. | The network thread has short turns, so it hides starvation. A client's stopwatch takes a long way for a slow node. |
| A healthy read that may have to move | It keeps its first 128 KB of batches, and fingerprints them only if it moves. | Fingerprinting every row would let any read move, at a cost to all of them. |

## Wrong guesses
- **A verdict of one second.** A starved node that had handed its work over woke promptly again, took its work back, and was slow again: three changes in four seconds, and a median of 4.2 s. With the verdict still at one second, a second run gave 0.6 s, so a young process's compiling was part of that. A verdict now outlasts its signs by as long as they went on.
- **Asking for the process's time on every sleep.** It goes through all threads, and the watcher took 15 ms in seven seconds, 4% of what the slow node had. It now asks every 100 ms.
- **That relaying is nearly free.** A young node took 1.5 ms on the session's thread and 1.2 ms on the network thread for each query, and a 20x slow core has 5 ms for each at ten a second. Its compiler took a third of the node. A profile had no peak: fingerprints were a seventh of the session's thread. Pages grew from 64 to 256 KB, to wake fewer threads. Neither that nor the line above was measured alone.
- **A collection is 20 times as long too.** The first runs after a load had gaps of three seconds, and a median of 5.4 s, where later ones had 175 ms. No log was kept of the first; a later young collection took 98 ms at full speed, which would be two seconds.
- **That one answer is the same bytes.** A model's review found that either zero, or either of two equal intervals, may stand for a group, so a second run could send a group twice before its error. Such plans now hold new rows back until all the old ones are matched.
- **That a lost connection is a lost node.** `pg_terminate_backend` only closed the socket, so the proxy would have run the query again elsewhere. Such a client now hears of the cancel first.
- **That decoding mementos is free.** Building the decoder took 90 ms of a shell command's half second. They are now decoded only after a fault, or when sixteen have gathered.
- **The first starvation starved nobody.** Nineteen busy programs in one terminal session get one share between them.

## Numbers
02ad1feb and 3eb08379 ran in turn, three times each, on 32 cores that ran nothing else. Other changes lie between them too. Each run was a working day of 30 million rows, and beside it `bench gateway`, stopped after 72 seconds.

| the slow node's own clients | before | after |
|---|---|---|
| cut off | 61 of 82, 47 of 93, 47 of 93 | 0 of 93, twice |
| median lookup, in ms | 12,077, 2,676, 3,022 | 237, 174 |
| p99 of ad hoc queries | cut off | 4,638, 1,744 |
| the other nodes' clients: p99 of ad hoc queries | 251, 179, 135 | 277, 320 |

The others' tail is worse, perhaps because the cluster now does the slow node's share of the work. The first day after the change ended in an exception of the benchmark, of which only the last lines were kept, so its cause is unknown.
Three small days on four busy cores had no exception and cut nothing off. Their worst own query took 775 ms after 20 seconds of warming up, 852 after 12, and 6,140 after 8. Only the second had a log of collections: the slow node made none, and its earlier ones took 10 ms. So a young process is as likely a cause of the tail as collections are.
The limit of 72 seconds was a mistake: no run reached the end of the starvation, and the stack traces of four runs pushed their figures out of what was kept.

## What is left
The tail: find out whether the slow node's stalls of seconds are its collections or its cold code. Writes are not passed on. A read that has sent much from a gateway that then slows stays there. The console cannot reach another node by itself, since browsers and the node both refuse other origins.
