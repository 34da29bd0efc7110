# A step that spills stops streaming, though EXPLAIN says that it streams (open)

2027-01-05

**How it shows.** A `DISTINCT` of 600,000 long texts above an unordered `LIMIT` is labelled `streams`. On nodes of 512 MB, with one small partition lost, it gave 131,502 rows, and the rest
waited for that partition. A join in the same place gave 39,825. The label is promised at any size. No row is wrong, and with every partition there the answer is whole.

Without the `LIMIT`, the same `DISTINCT` and join gave all 600,000 before the error, and so did a semi join, an `INTERSECT`, a threshold and a recursion, since they move to the workers.

**Cause.** A step that cannot leave the gateway spills there. It then cannot tell whether a key is new, or has a match, until its input ends or is sealed.

**Why it is open.** It would have to read its spilled rows again whenever the query stands still, as reducers make another pass. That was not tried.

**Test.** `OpenLimitsTest.aQueryThatIsSaidToStreamDoesSoThoughItSpills`, which is expected to fail.
