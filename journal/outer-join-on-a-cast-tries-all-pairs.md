# An outer join or `NOT EXISTS` on a cast tried all pairs

2027-01-06. Fixed, but for some rarer forms.

**How it showed.** Found by an independent tester of SQL. This compared every row of `a` with every row of `b`, and so never ended at real sizes. So did `LEFT`, `RIGHT` and `FULL JOIN` on such a condition.

```sql
SELECT k FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.code::int = a.k);
```

**Cause.** A key that can fail [must not be worked out](rewriting-without-new-errors.md) if the other input is empty, since no pair would have tried it. An inner join drops its rows in that case. These joins must keep theirs, so they got no key.

**Fix.** `KeysForOuterJoins` joins such an input with one row of the other, if there is any. A row's key is worked out only if there is one, and if the row meets the join's conditions on its own input. Otherwise it is NULL.

**Tests.** `KeysThatCanFailTest`. Some 13,000 random outer and anti joins on tables with bad codes were compared with f9857a22 and PostgreSQL. No answer changed and no error was new. A hundred errors went, for rows that a later condition rejects.

**Cost.** The other input is read again, as far as its first row. If it is a join or has a `HAVING`, that can take as long as the input itself.

## What stays open

These still try all pairs. Their answers are right. Cast the key in a subquery first, as in `LEFT JOIN (SELECT code::int AS k FROM b) c ON c.k = a.k`.

- A condition before the equality reads both inputs, and so may be its guard (`KeysThatCanFailTest.itIsHashedBehindAGuardThatReadsBothInputs`, which is expected to fail).
  So may one that can fail on the input opposite a key that can fail.
- The other input cannot safely be read again: it filters or joins a recursion or the rows of a `LIMIT`, or reads tables in over 32 places, as it does from the sixth such `NOT EXISTS` in a row.
- The join reads the rows that a recursion has found so far.
