# A parameter that is declared a BPCHAR loses its last spaces

Status: open

In short: mended for a parameter in binary that has no type, and open for one that the client declares a `bpchar`.

2027-01-10. An independent model review of padded texts stored `'a  '` in a `BPCHAR` column, and read `'a'`.

**Cause.** The wire's `bpchar` is a `TEXT` without its last spaces, as it was before there were columns of that type.

**Fix, in part.** A parameter that was only inferred to be one [stays open](prepared-coalesce-of-a-char-never-runs.md), and keeps its spaces.

**Tried, and undone.** [Binding a declared one as a `BPCHAR`](../../decisions/sql/three-rules-for-last-spaces.md). Comparisons would first have to tell a `TEXT` from a `VARCHAR`. As they are, `text_column = $1` would begin to ignore the column's last spaces, which neither PostgreSQL nor b35764360 does.

**Test.** `ConstantsTest.aParameterInBinaryIsReadAsOneInText`, and the expected failure `aParameterThatIsDeclaredABpcharKeepsItsSpaces`.
