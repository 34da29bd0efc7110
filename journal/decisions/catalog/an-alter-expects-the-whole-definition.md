# An ALTER expects the whole definition

Status: current

In short: A transaction that alters a table carries a digest of all of it, less a short list of what does not count.

2027-01-10.

**Problem.** A statement is tied to what its names meant by `NameMeaning`, a list of facts chosen so that writers are seldom refused. An `ALTER` reads more than a writer does.
A conversion copies `NOT NULL` and indexes, which were not listed, and [lost those that came meanwhile](../../bugs/catalog/conversion-forgets-a-not-null-that-came-meanwhile.md).

| option | why not |
|---|---|
| List the two missing facts | The next feature would leave the next gap. Writers would conflict with a plain index, and the old digests are in logs. |
| A lock from the first `ALTER`, as in PostgreSQL | No block waits for another unless it asks, and an idle one would hold up every writer. |
| A counter in each table | Old commands would have to raise it, which changes what they do on replay. |
| The definition itself in the premise | It would put defaults and added columns' values in the log again, out of erasure's reach, and a wide table's is large. |
| **A digest of its encoding** | Chosen. |

`TableDefinition` leaves out rights, comments, an identity's next value, and what differs between a preview and its commit. The catalog's rules move grants and comments at the commit itself, so those need no conflict.
Anything added to `Table` or `Details` counts by itself. The encoding omits a component that has its default, so a later release computes the same digest from an old log.
A set or a map could be ordered otherwise on another node, so `TableDefinitionTest` refuses a new one.

`WriteSet.define` adds the premise at a transaction's first step on each table, so no statement can forget it. At each step it would cost a table of 1,600 defaults 1,600 encodings.

**Cost.** Two open blocks that alter one table conflict, even over different columns. A lone statement just runs again.

**Test.** `DefinitionRace` runs each of 18 changes in an open block beside each other, and asks that the table ends as one of their two orders leaves it. The older `InterleavedBlocksTest` has a model of rows and names only, and so could not see a lost constraint.
