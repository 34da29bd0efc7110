# A parameter that was used twice took the padding of a CHAR(n)

Status: fixed

In short: its later uses are a `BPCHAR` of no length, as in PostgreSQL.

2027-01-10. Found by an independent model review of padded texts. `WHERE c = $1 OR name LIKE concat($1, '%')` missed rows, and `SET b = $1 WHERE c = $1` stored padding that nobody had sent.

**Cause.** The first use gave the parameter its type, with the column's length.

**Fix.** `Parameters` dropped the length, but not that of an array. Now [no parameter takes one](../../decisions/sql/three-rules-for-last-spaces.md).

**Test.** `ConstantsTest.aParameterThatIsUsedTwiceTakesNoPadding`.
