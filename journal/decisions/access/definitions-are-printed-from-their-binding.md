# Definitions are printed from their binding

Status: current

In short: the catalog shows a stored text as it was written, and changes only what the binder says has come to mean something else. A table keeps its old names through an alias.

2027-01-10. A view, a function or a policy is stored as text, with the id and the columns of each relation that it names. A dump has only text, for today's names. That was made by guessing from spelling, and by putting a subquery in an altered table's place. One guess opened a policy, and the subquery changed rights and whole rows.

## Options
| | verdict |
|---|---|
| Store a bound tree, and print that, as PostgreSQL does | Exact, but a new stored format, a printer for all of the grammar, and old views would still need their text bound. |
| Give every column's name today's spelling | Each rename moves outputs' names, `USING`, `NATURAL`, `ORDER BY` and `GROUP BY` with it. Many cases, each of which can be wrong in silence. |
| A subquery of the columns that are read | Rights are right, but not whole rows or `s.t.c`. Kept for where an alias will not do. |
| **An alias with a list of columns** | `FROM t t (old, names, later_1)` is still the table, with its grants and its whole row. A later column gets a name that the text does not use, so no other name can change its meaning. |

What an alias cannot do is told by binding the text once (`BoundNames`): which stars to write out, which qualifiers meant a table that now needs an alias, and which names mean a policy's own row, whose table can have none.
If that binding passes over a name, a view gets subqueries, and a policy whose table has been altered is shown as `false`.

A table inside a join that has an alias, or beneath a star over columns that share a name, becomes a subquery, [unless its whole row is read](../../bugs/access/aliased-join-keeps-an-old-whole-row.md).

## Cost
Each node binds each view once, and again when what it reads is altered. The text is kept, since pg_dump asks for every view's once for each view.

## What failed
`RestoredDefinitionsTest` draws definitions and changes, and compares each user's reads and writes after a dump, a dump of that, and a backup. It found these in the first version:
- A subquery that repeats a key of `GROUP BY` is never bound, so its names were not spelled. It is now bound again for this.
- The star of `count(*)` counted as a name that had been passed over.
- Each mention of a table drew new names for its later columns, so two such subqueries were no longer alike, and the view did not restore.
