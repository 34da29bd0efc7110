# A prepared mix of a CHAR(n) and a parameter never ran

Status: fixed

In short: the mix is a `BPCHAR` whatever the parameter holds, and however it is sent.

2027-01-10. An independent model review of padded texts got "cached plan must not change result type" from `coalesce(c, $1)`, and from `CASE`, `least`, arrays and unions.

**Cause.** A NULL or a text of `n` characters left the mix a `CHAR(n)`, and any other made it a `BPCHAR`, so the type followed the value. Also, a parameter that was described as a `bpchar` was bound as a `TEXT` if it came in binary, and that can make the mix a `TEXT`.

**Fix.** A parameter never counts as having the length. One that was inferred to be a `bpchar` is bound with no type, as it was described.

**Wrong guess.** That only the binary form had the second cause. `EXECUTE` had it too, so both now ask `Prepared.leaveOpen`.

**Test.** `ConstantsTest.aPreparedMixHasOneTypeWhateverItsParameter` and `aParameterInBinaryIsReadAsOneInText`.
