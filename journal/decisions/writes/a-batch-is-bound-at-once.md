# A batch is bound at once

Status: current

In short: an `INSERT` takes the rows of its repeats from the messages that wait behind it, and leaves any that might fail to the usual way.

2027-01-10. This replaces remembering the table of the last prepared `INSERT`.

## The problem
A driver's batch is a Bind and an Execute for each row. Each went through the session, the audit trail, the rights, a snapshot and the binder: about 50 µs on a busy machine.
No part was large. Converting the values was an eighth, and the rest was spread over forty places.

## Options
| option | verdict |
|---|---|
| Make each layer cheaper | Tried twice before. It does not reach upserts, and every new check is paid for each row. |
| Rewrite the batch as one statement of many rows | An error would lose its row, and an upsert may meet one key twice in a batch but not in a statement. |
| **The first statement runs as ever, and then adds the rows of those that have arrived** | It takes them only up to the first that cannot be converted, or that its table does not allow. That one runs by itself, and gets its own error. |

The repeats had arrived before the snapshot was taken, so they may share it. The last of a batch is never taken, since its tag may have to say that all is saved. Each still has its entry in the audit trail.

An upsert's repeats are resolved together. Only a row whose key an earlier one has written is updated alone. A statement whose count depends on the rows that are there, as with `DO NOTHING`, is not batched.

## Figures
Batches of 250 rows of ten columns, each committed, on five nodes with one disk and 32 cores. Three runs each, in turn, after five seconds of warming.

| | before | after |
|---|--:|--:|
| rows a second | 7,083, 7,500, 8,167 | 10,750, 13,000, 12,583 |
| a batch's median time, ms | 34, 32, 29 | 23, 19, 19 |
| a single row's, in the same run | 15, 16, 12 | 19, 18, 16 |

So the rows cost a batch 17 to 20 ms more than one row, and now 1 to 4. What is left is [the commit](../catalog/one-round-for-a-commit.md). The 50,000 rows a second that are wanted need a commit of under 5 ms, or about 1,200 rows in each.
