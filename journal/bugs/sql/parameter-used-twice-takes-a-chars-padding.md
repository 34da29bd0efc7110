# A parameter that was used twice took the padding of a CHAR(n)

Status: fixed

In short: its later uses are a `BPCHAR` of no length, as in PostgreSQL.

2027-01-10. Found by an independent model review of padded texts. `WHERE c = $1 OR name LIKE concat($1, '%')` missed rows, and `SET b = $1 WHERE c = $1` stored padding that nobody had sent.

**Cause.** The first use gave the parameter its type, with the column's length.

**Fix.** `Parameters` drops the length. A comparison with a `CHAR(n)` still happens in that type. An array of them first kept its length, and now takes none.

**Test.** `ConstantsTest.aParameterThatIsUsedTwiceTakesNoPadding`.
