# Many sources with a backlog halted a node

Status: fixed

In short: each consumer could hold a 256th of the heap several times over, and nothing counted the consumers.

2027-01-10. An independent model review of connectors paused 200 sources on a node of 1 GB, sent 20 MB, and resumed them. The node died within seconds.

**Cause.** Only what a reader had polled was divided among the node's readers. The answers that Kafka's client holds, and one poll's copy of them, were not.

| option | verdict |
|---|---|
| Smaller fetches when readers are many | Not built. A broker always sends the first batch whole, which may be a megabyte. |
| Fewer readers on a node | Not built. It would stop sources that only trickle, and worked. |
| A turn for every poll | Not built. Idle readers and dead brokers would hold the turns. |
| **A turn only for an answer of over 32 kB** | Built, as `FetchTurn`. |

**Fix.** The client asks a pool for room as soon as it has read an answer's length. With no turn free, the reader closes its consumer and waits in line. A turn lasts until others wait, and then until the reader has caught up, has met a bad message, or has had five seconds. It ends with the consumer, since nothing says when the client lets go of an answer.
The turns add up to an eighth of the heap, with one place for each broker. A poll is now bounded by the reader's share too.

**Cost.** None while a node has 32 busy readers of one broker, or fewer. Beyond that, each turn costs three new connections.

**Test.** `ManySourcesTest`.
