# Small tables stay on the nodes

Status: current

In short: among many nodes a whole small table is always broadcast, gathered once, and built into a join table once.

2027-01-10. This builds on [Broadcasts go by name](broadcasts-by-name.md).

## The problem
On 200 machines, 85% of the day's bytes were fetched by shuffles, and nearly all of its slowest 1% had three or more stages in series.

To see which queries those were, the day's own texts ran on 200 simulated one-core nodes, with the real engine, the usual sizes and 1.1 billion rows. The rows were 32 real partitions, each used 25 times,
so there are fewer different shipments, and somewhat fewer groups, than in truth. A message cost 0.25 ms at each end, and a byte 3 ns to send and 18 to take in. The counts are exact, and the times are a model's.

Of 150 dashboards, the 16 that group by a customer's tier were 30% of the cost, counting processor time, packets and bytes. The planner charged a broadcast of the 200,000 customers in full, though nodes keep it.
So it shuffled the events themselves, by a skewed key.

## Changes
| | query | before | after |
|---|---|---|---|
| Above 32 nodes, a whole table that nodes can keep is broadcast | 30 days of events by tier | 16,034 packets, 175 MB, 362 hedges, 252 ms | 599 packets, 0.4 MB, 19 ms, with the next two |
| A gateway takes kept rows in place of the stage that gathers them | a join that was broadcast already | 624 packets, 647 KB at the gateway, 37 ms | 600 packets, 43 KB, 22 ms |
| The dense join table is kept with the rows, and its bits are the scan's filter | the same | building both was 38% of its processor time | not timed alone |
| A broadcast to a table of at most 16 segments is not charged for 200 nodes | 110,000 events joined to the customers | 1,736 packets, 3 MB, 88 ms | 1,049 packets, 9 MB, 73 ms |

## Knowing rows without reading them
A split's result follows from its job and its data, as [kept states](keeping-states.md) assume. So a hash of a scan's steps and splits, deleted rows included, says what it would give.
Jobs carry that hash beside the rows' name, so a gateway learns it while it works for others. Had each learnt only from its own queries, 200 gateways would each have started cold.

The hash is not the name. Two gateways may gather the same rows in different orders, and a name stands for one order.

## Costs
- The first join to a table, or the first after a change to it, sends it to every node: 120 MB and 94 ms for the customers. The shuffle of one day's events took 119 ms. A table that changes before every query pays that each time.
- A join whose kept rows are used does not notice that the small table's replicas are all down. Its answer is still exact.
- A node keeps a join table beside the rows, within the same limit.

## Not done
Within one cell the rows are still gathered, and so are tables under 32 KB. Only dense tables are kept. A filtered table is charged as before, since its filter may differ each time.
