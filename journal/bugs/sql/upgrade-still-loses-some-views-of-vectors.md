# An upgrade loses some views of vectors

Status: fixed

2027-01-09. Found by an independent model review of [the fix that caused it](upgrade-still-breaks-a-bare-name-and-a-withdrawn-default.md).

**How it showed.** With `v` an `int2vector`, a view of 55de217c with `coalesce(v, v) = v` or `CASE WHEN true THEN coalesce(v, v) ELSE v END` got `55000` after the upgrade, and such a default `0A000`.

**Cause.** `OldVectors` made an array of the `coalesce`, but left the vector beside it.

**Fix.** If a text is still refused after something in it was sliced, its types are found again, and each vector beside an array in a comparison, an `IN`, a `BETWEEN` or a `CASE` is sliced too. That repeats while it changes something.

**Rejected.** Going back to the unsliced text, since a `coalesce` elsewhere in it would silently give `5 6` for `{5,6}`.

**Test.** `OldVectorsTest`.

**Cost.** Translating such a text binds it a few more times, once.
