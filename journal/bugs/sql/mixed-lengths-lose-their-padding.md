# A mix of lengths loses its padding

Status: open

In short: a value holds no padding, so an expression has one length.

2027-01-10. An independent model review found that `concat(coalesce(c, 'x'), '.')` lacks the padding of the `CHAR(4)` column `c`. So does a `UNION` or `CASE` of it with a text. Comparisons and groups are right. What is shown, `LIKE`, `concat` and `octet_length` are not.

**Cause.** A `CHAR(n)` is held without its last spaces, so that it is its own key, and its type adds them again. A mix is a `CHAR` of no length, which adds none.

**Why it stays.** No cure has been built. Padding the mix to `n` was [the earlier bug](enums-and-padded-texts-lost-their-meaning.md), and so was making it a padded `TEXT`, whose comparisons count the spaces.
The cure is a `CHAR` of no length that holds its spaces and has a derived key, as an enum has. That changes how such a column is stored, hashed and bounded.

**Test.** `ConstantsTest.aPaddedTextKeepsItsPaddingBesideAText`, expected to fail.
