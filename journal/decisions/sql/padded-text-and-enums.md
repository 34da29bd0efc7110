# CHAR(n) is held without its spaces, and an enum as its label

Status: current

2027-01-10.

## The problem
Schemas that migration tools bring have `CHAR(2)` and enums, and both were refused. Taking them for `TEXT` would give wrong answers: `'a ' = 'a'` would be false, and an enum would sort by its spelling. No option below was timed.

## CHAR(n)
| held as | |
|---|---|
| Padded, as in PostgreSQL | Needs a derived key, so no primary key, index or pruning, which is what such codes are for. |
| **Without its last spaces** | Chosen. It is its own key, and the length in the type pads it when shown. |

The price is one length for a whole expression, as a decimal has one scale. PostgreSQL ignores last spaces when the other side is a `VARCHAR`, and not when it is a `TEXT`. Tideline has one type for both, and follows `VARCHAR`: JDBC sends that, and a padded value that was read must find its row again.

## Enums
| held as | |
|---|---|
| A number with gaps | Its own key, and `RENAME VALUE` is free. But every loader and file would need the labels, and a gap can run out. |
| **The label, with its place as a derived key** | Chosen. `ADD VALUE` touches no row, files and loaders see text, and sorting reuses what `JSONB` has. Equality compares the labels directly. |

So an enum can be in no key or index. The labels travel in the type, and a change rewrites every column's definition in one commit.

Views, defaults and checks are kept as text, and types' names in them are not pinned. Instead a name is unique among all schemas, and cannot be dropped or renamed while such a text may name it.

## Wrong guesses
- That `CHAR` always means `CHAR(1)`. Before a quoted constant it has no length.
