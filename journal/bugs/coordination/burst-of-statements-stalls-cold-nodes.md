# A burst of statements stalls nodes that are short of processors

Status: open

In short: 1,500 times `SELECT 1` hold a bystander up for longer than 1,500 requests for one lock, so what was left of that bug is not about locks.

2027-01-10. Found by a model that profiled [the burst on one lock](../catalog/waiters-for-one-lock-stop-the-cluster.md).

**How it shows.** All sessions send one statement at once, while a bystander inserts a row ten times a second. These are its longest waits, in seconds, one run each on a loaded machine. The first burst came ten seconds after the start.

| | statement | first burst | a later one |
|---|---|--:|--:|
| five nodes on three cores, 300 sessions each | one lock | 8.6, 8.4 | 2.5, 3.0 |
| the same | `SELECT 1` | 15.5 | 3.0, 7.7 |
| the same, b35764360 | `SELECT 1` | 9.6 | 3.6 |
| one node alone on three cores, 400 sessions | one lock | 0.39 | 0.02 |

**Cause.** The cores were full throughout. Each session has a thread, and all are runnable at once, so the compiler, the network and the catalog each get one share in 1,500. Nodes that share cores also rightly find themselves slow, and hand their reads to each other, which adds work.
Once the requests have reached the locks' gate, the bystander's median is 0.2 to 0.5 s until all are in the queue.

**Not tried.** A bound on the statements that a node begins at once. The bystander would stand in the same line, and a statement that waits must give its place up, which needs a rule at every wait.

**No test.** It shows only as a time, on nodes that are short of processors.
