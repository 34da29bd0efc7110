# A slow gateway's writes

Status: current

In short: a helper runs a lone write whole again, and asks leave to commit; plain appends in a block need only the latest definitions.

2027-01-10. Amends [One stream for each table](../writes/one-stream-for-each-table.md), which had stopped passing writes on. The stream spared a slow gateway the file and the entry, but not the read of the catalog, and [that read can last as long as the fault](../../bugs/coordination/slow-node-never-catches-up-with-commits.md).

| option | verdict |
|---|---|
| Bind against an old copy, once another node says that no definition has changed | Built, for logins, rights and appends without keys. It has no new way to fail. But a key or an `UPDATE` needs the latest rows, and any definition or lock makes the node catch up that far. |
| **A helper runs the statement, and asks leave to commit** | Built. It needs nothing of the gateway's catalog. A `COPY` took 0.3 to 0.4 s and an upsert 0.2 to 0.3, at the median. |
| The helper may commit from the start | One pause less, but a helper that had just been paused would leave the write in doubt. |
| Settle a lost helper's write with a `Withdraw`, as a stream's | Not built. Every kind of commit would have to carry a member's id, and the command tag would have to be known before it. |
| A helper holds a whole block | Not built. Its loss would fail a transaction, and reads, cursors and savepoints would all have to travel. |
| Take an image instead of entries | Not built. It is bounded, but by the size of the catalog, which cold code would have to decode. |

The helper has a real `Session`, so locks, load ids, the audit trail and timeouts exist once. The leave is asked when the statement first asks whether it is the last, which is before it takes any key's turn. So the gateway's pause holds up no other writer.

Since then a helper runs lone definitions too, and a write that has begun on the gateway can leave it. For the statement that is a cancel, so the rule that a cancel saves nothing is the only one needed.

**Cost.** If the helper dies between the leave and its verdict, the client gets `40003`, from a node that it never chose. So only a node that is stopped in bursts, or has been slow for four seconds, passes writes on: in one run on 200 machines, 31 called themselves slow. It takes two faults at once, and a window of about one pause. A helper that is only paused is waited for, for 20 s. An attempt that the gateway gives up is in the helper's audit trail as cancelled.
