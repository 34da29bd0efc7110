# Broadcasts go by name

Status: current

In short: nodes keep the rows of recent broadcasts, and a gateway that keeps the very same rows sends only their name.

2027-01-10. [Small tables stay on the nodes](small-tables-stay-on-the-nodes.md) has since spared the gathering, and kept the join table.

## The problem
In the working day on 200 one-core machines, each node sent 4.6 MB a second. Its network thread and the kernel took 29% of the core, and computing 22%.
[An earlier run](where-200-machines-wait.md) found that half of the bytes were two small tables, sent again for each query that joins them.

Two nodes' profiles of that day had 9,295 samples of compute threads. Decoding took 257 of them, hashing broadcasts for the keys of kept states 229, and building their join tables 422.

## Options
Only the last was built.

| option | why not, or why |
|---|---|
| Each node reads the small table's segments itself | It would also save the gateway's first stage. But it changes the planner, the certifier and what a late partition holds up, and helps only a plain scan. |
| Name rows by a public hash | The rows come in another order each time, so the hash must be a sum over rows. A user could write rows that pass for another's. Sorting them for a strong hash costs more than sending. |
| Senders note which peers have which rows | With 200 gateways, each would start cold. |
| **The first sender gives a name, and each gateway compares rows by its own secret hash** | Every node takes part in nearly every large query, so what the gateway keeps, the others keep too. No secret is shared, and nothing is hashed unless kept rows have the same count and layout. |

The kept rows take the place of the query's own, so all attempts see one order. Two gateways may name the same rows at once. Each node then keeps both, and gateways pick the lesser name.
A node that lacks a name drops the job and says so, and its scheduler sends the same splits with the rows. That costs a round trip at each level.

The rows are still gathered, under the reader's rights and snapshot. So no result is reused, and `tideline.reuse` has no say.

## Figures
In `NamedBroadcastsTest`, a second gateway sends under a quarter of the bytes of jobs that the first did. The gain has not been measured on real nodes.

## Not done
The join table is still built for each query. A broadcast of which each cell gets its own part has no name.
