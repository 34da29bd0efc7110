# An enum that is read AS OF an earlier commit is another type

Status: fixed

2027-01-10

    CREATE TYPE e AS ENUM ('a');
    CREATE TABLE t (k e);
    ALTER TYPE e ADD VALUE 'z';
    INSERT INTO t SELECT * FROM t AS OF TIMESTAMP '...';   -- before the ALTER

That gets `42804`: `"k" is of type e but the expression is of type e`.

**Cause.** [An enum's labels are part of its type](../../decisions/sql/padded-text-and-enums.md), and the past has fewer.

**Fix.** An enum takes the values of any earlier form of itself: one with its OID, and no label that it lacks.

**Test.** `UserFunctionsTest.rowsFromBeforeAnEnumGrewAreOfItsType`.
