# Enums and padded texts lost their meaning

Status: fixed

2027-01-10. An independent model review found these.

| what happened | cause | now |
|---|---|---|
| A dump with an enum outside `public` did not restore, nor one with a function that returns such rows | Only `public.` could stand before a type, and a result could not name an enum | Both are read |
| A dropped table came back with a policy that obeyed another user's type of the same name | Stored texts know a type by its name | While the table can come back, only its owner may take that name |
| It came back with a column of no type | `DROP TYPE` passes over dropped tables | The column becomes a `TEXT`, which is how it is held |
| `CHAR(4)` beside a `VARCHAR` in `UNION` or `coalesce` counted last spaces, and a constant beside it was padded, or too long for `CREATE TABLE AS` | The common type was `TEXT`, or the column's | It is a `CHAR` of no length |

Refusing `DROP TYPE` for a dropped table was our first thought, but every migration tool drops a table and then its type.
PostgreSQL keeps each value's own padding in such a mix. We hold none, so we show none.

One more [was mended later](../catalog/drop-type-misses-an-open-block.md).

**Tests.** `UserFunctionsTest.aDroppedTableComesBackWithoutAnotherUsersType`, `DumpsTest.constraintsAreRestoredAndUndropped`, and `padded-text.sql`.
