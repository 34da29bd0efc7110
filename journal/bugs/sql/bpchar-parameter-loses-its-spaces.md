# A parameter that was declared a BPCHAR lost its last spaces

Status: fixed

In short: it is bound as a `BPCHAR`, however it is sent.

2027-01-10. An independent model review of padded texts stored `'a  '` in a `BPCHAR` column, and read `'a'`.

**Cause.** The wire's `bpchar` was a `TEXT` without its last spaces, as it had been before there were columns of that type.

**Fix.** Comparisons first had to [tell a `TEXT` from a `VARCHAR`](../../decisions/sql/three-rules-for-last-spaces.md). Otherwise `text_column = $1` would have begun to ignore the column's last spaces, which neither PostgreSQL nor b35764360 does.

**Test.** `ConstantsTest.aParameterThatIsDeclaredABpcharKeepsItsSpaces`, and `RandomValuesTest.lastSpacesCountAsInPostgres`.
