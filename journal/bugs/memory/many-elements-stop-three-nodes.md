# One array of millions of elements stopped three nodes

Status: fixed

2027-01-09.

**Who found it.** A model, which looked for a statement behind the known issue that a node halts if its heap fills unchecked. A crowd of twelve over texts of 4 MB halted none.

**How it showed.** `('{' || t || '}')::int[]`, where `t` is 8 MB of `1,1,1`, on five nodes of 512 MB. Three nodes then kept a core busy and the gateway answered nothing, for six minutes, until they were killed.
A `statement_timeout` did not help.

**Cause.** Reading an array made an object for each element, about thirty times its bytes, in a loop that never looked at the heap's alarm. The task was slow, so other replicas were asked too.
No allocation failed, so no node halted. The check for a frozen network thread did not end them either.

**Fix.**
- Nothing keeps an object for each part. An array's text is read into one vector, a packed array is split into offsets, and JSON is counted and edited as it is read.
  The twins were `array_position`, `array_positions`, `array_remove`, `array_replace`, `@>`, `&&`, `width_bucket`, `json_array_length`, a negative index, `?`, the order of `JSONB`, `json_strip_nulls` and all edits of a `JSONB`.
- What needs the objects looks at the alarm for each: the keys of a `JSONB` object, a set of elements, and the runs of a `LIKE` pattern. A vector that grows past 131,072 rows asks for room first.
- The planner had two twins, each of which halted a gateway with a parameter of 3 or 4 MB. `= ANY ($1)` now looks at the alarm for each element, and a percentile takes at most 65,535 fractions.
- A node halts if full collections take 97% of its time at thirty looks, a second or more apart (`StuckHeapWatch`). That cures nothing, but its service then restarts it.

**Tried and replaced.** The watch first went by free bytes. That passed its test, but never halted a real node with the old loop, whose heap counted 5 MB as free throughout.

**Tests.** `ManyElementsTest`, and `HeapTest.aNodeThatOnlyCollectsGarbageHalts`. Afterwards about a hundred statements over values of 3 to 20 MB ran on such nodes, and the thirteen greediest six at a time. That found the planner's twins, and nothing else stopped a node.

**Cost.** One thread for each node. An array that is split is walked twice. A node that would have recovered after so long in its collector now halts.

**What remains** is [an open bug of its own](../coordination/a-query-halts-replicas-in-turn.md). Java cannot stop a thread from outside, so any other loop of this kind would still halt its node: `OpenHaltsTest`. None is known.
An object of three million keys gets `53200` as a `JSONB` on such a node.

At 740a5e898 and 318e157ca in turn, on five nodes of 4 GB and four cores, a query over two million rows took these milliseconds, as means of eight:

| | before | after |
|---|---|---|
| text to `int[]` | 115, 129, 126 | 145, 141, 145 |
| text to `jsonb` | 126, 115, 110 | 116, 110, 119 |
| `@>` of arrays | 71, 67, 67 | 81, 77, 79 |
| `jsonb_set` | 190, 184, 185 | 173, 159, 151 |
