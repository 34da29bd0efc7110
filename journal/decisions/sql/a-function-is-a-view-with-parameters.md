# A function is a view with parameters

Status: current

2027-01-10.

## The problem
A trial as a freight analyst could not share a formula: `CREATE FUNCTION` was refused. A function must not hide its body from the certifier, must keep its meaning across an upgrade, and meets every feature that a view does: owners, dependencies, transactions, the past, backups and dumps.

## Where it is stored
| option | why, or why not |
|---|---|
| Bytes by name, as aggregates are | Aggregates name no tables, and have no schema. Dependencies, renames, owners and premises would all have been written a second time. |
| The bound plan | It would freeze our plan format, and could not follow the caller's rights. |
| **A stored view with a head** | Chosen. Its key is `name(types)`. The catalog gained one component and no command. |

So a body is tied to what it names when it is made, as PostgreSQL's `BEGIN ATOMIC` is. PostgreSQL looks up the names of a quoted body at each call, by the caller's search path; we do not. Dumps always use the first form.

A view remembers which overloads it chose. Each candidate is scored by itself, so the winner also wins among those alone. A dump has only text, so where a name is overloaded the catalog casts the arguments, and it always writes the schema (`PortableText`).

## How it is written out
| option | why, or why not |
|---|---|
| Put the arguments' text into the body's tree | A column of the body could capture a name in an argument. |
| Make the body a child of the call | Code that looks for names or aggregates in a clause would find the body's. `QUALIFY` would take a parameter for an output. |
| **Bind the body in a scope of parameters, over the caller's rows** | Chosen. Before binding, each call is marked as a formula or a query, and the latter counts as a subquery, so guards and join orders treat it as one. |

A block remembers some expressions by their text, such as `unnest(x)`. A body's `x` is another, so the top of a body does not consult that memory.

## Volatile values
An argument is written out at each use. That is safe for `random()`, which is a hash of the row, so `f(random())` sees one value. In a body it is refused: an uncorrelated subquery runs once, where PostgreSQL would draw for each call. Writing out can double a formula at each nested call, so one of over 100,000 nodes is `53200`.

## Rights
A body reads with the rights of the current user, even inside another's view, as in PostgreSQL. Beneath a materialized view that is its owner, so such a view is opaque to other readers. `SECURITY DEFINER` is refused, since a view already lends rights, and keeps its reader's conditions out.

## What differed
Of 150 statements that were first tried beside PostgreSQL 15, one differed in its answer. PostgreSQL writes out a `STRICT` `10 / a + b` without a test for NULL, and fails on `(0, NULL)`. We keep the test wherever the formula can fail, and give NULL.
