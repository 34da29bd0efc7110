# Grouping by a primary key was called invalid

Status: fixed

In short: A table's other columns got 42803, which broke Django's and SQLAlchemy's counts.

2027-01-10. Found by an independent model review of a week's ordinary work.

**How it showed.** `SELECT c.id, c.name, sum(kg) ... GROUP BY c.id` failed, though `id` is the primary key.

**Cause.** The binder was older than keys.

**Fix.** `KeyedColumns` finds the columns that follow from a key of every grouping set, and that the query names. They become further keys, so no answer rests on the key's holding.
One that would lose a zero's sign, or has no equality, is grouped as its text. `any_value` was our first thought, but is `MIN`, which JSON lacks.

**Cost.** A view, a function or a policy that needs this gets `0A000`. `pg_dump` makes keys after views, so it could not be restored.

**Test.** `keys.sql`, beside PostgreSQL, and `DefinitionRacesTest.noViewRestsOnAKeyThatCouldBeDropped`.
