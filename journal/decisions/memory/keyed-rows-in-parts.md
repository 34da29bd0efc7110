# Rows with keys are resolved within an allowance, or else in parts

Status: current

In short: Every row that key resolution boxes is charged, and work that runs out is done again with fewer rows.

2027-01-10.

**The problem.** Four statements [halted a node](../../bugs/memory/upsert-onto-wide-rows-halts-a-node.md) or got 53200. An upsert was cut by the size of what it proposed, but it also holds
the rows that it replaces, what those become, and what it returns. None of these can be known from the statement.

| option | why, or why not |
|---|---|
| Cut by the table's mean width | A few wide rows defeat it, and so does `SET note = repeat(...)`. |
| Fetch columns that only pass through when the rows are written | It does nothing for an expression that reads or makes a long text. |
| Keep the rows in batches that can spill | Stored rows come by segment, and `RETURNING` goes by the proposed order, so it needs random access to spilled rows. It would also replace all of `KeyResolution`. |
| **Charge each boxed row, and halve on running out** | Chosen. It is one rule for all four sizes, and large statements were already written in parts. |

None but the last was built, so there are no figures to compare.

**How it works.** `RowAllowance` is six times what may wait in memory: about a 43rd of the heap, and at most 96 MB. A holder is told its share, and reads no further.
When it runs out, in a check, a flush or the commit, `InsertParts` writes the waiting statements for good, in order. A part that fails is halved, and one that fits lets the next grow by a quarter,
so one huge row does not leave all the rest to go one by one. What a client was told is compared part by part. One row has no allowance.

**Cost.** Statements that fit do one addition more for each value. Those that do not lose their first try, and about one part in four. They can no longer be resolved again at the commit.

**A crowd.** The allowance is not taken from the node's pool. A gateway's transactions [share six of them](../../bugs/memory/a-crowd-of-wide-upserts-gets-53200.md).
