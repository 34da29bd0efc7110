# Grouping sets take two calls of a function for one key

Status: fixed

In short: keys are known by their inlined values, so calls that differ only in an unused argument are one key.

2027-01-10.

    CREATE TABLE u AS SELECT 1 AS a, 2 AS b, 3 AS c;
    CREATE FUNCTION f(x int, y int) RETURNS int RETURN x * 2;
    SELECT f(a, b), f(a, c) FROM u GROUP BY GROUPING SETS (f(a, b), f(a, c));

That gives `2, 2` twice. PostgreSQL 15 gives `2, NULL` and `NULL, 2`.

`KeySpellings` compared only the names of the functions that were called. My first plan was to compare their arguments too, but that still took `doubled(a) + a * 2` and `a * 2 + doubled(a)` for one key. So the rule is replaced: a spelling is the whole text, with its columns resolved, and among keys that call a SQL function, spellings and values must match one to one. Anything else gets `0A000`.

Knowing keys by their texts, as PostgreSQL does, would answer these queries too. It lost because the binder finds keys inside larger expressions by value, everywhere, and such queries are rare.

`UserFunctionsTest.groupingSetsNeverTakeACallForItsBody` has seven more forms, and failed before the change.
