# A mix of lengths lost its padding

Status: fixed

In short: a `CHAR` of no length now holds its spaces, and has a key without them.

2027-01-10. An independent model review found that `concat(coalesce(c, 'x'), '.')` lacked the padding of the `CHAR(4)` column `c`. So did a `UNION` or `CASE` of it with a text.

**Cause.** A `CHAR(n)` is held without its last spaces, so that it is its own key, and its type adds them again. A mix is a `CHAR` of no length, which added none. Padding the mix to `n` was [the earlier bug](enums-and-padded-texts-lost-their-meaning.md).

**Fix.** That type has a derived key, as an enum has. A cast to it pads, and one from it trims. `INTERSECT`, `EXCEPT`, `greatest` and `least` had refused derived keys, and now take this one. `CHAR(n)` itself is as it was.

Comparing fifty statements with PostgreSQL 15 found these twins:

| form | was | now |
|---|---|---|
| `CASE` | its first branch chose between `CHAR` and `TEXT` | its `ELSE` does |
| arrays of two lengths, joined or in a `coalesce`; `array_append` of a constant | padded to the longer | each keeps its own |
| a function's `char[]` argument | lost its padding | keeps it |

**Undone.** PostgreSQL's `nullif` of a `CHAR(n)` is padded beside a `VARCHAR` and not beside a `TEXT`. Making it a `TEXT` broke the first, which is what JDBC sends. [Telling the two apart](../../decisions/sql/three-rules-for-last-spaces.md) was undone too. `ConstantsTest.nullifTellsATextFromAVarchar` is the expected failure.

**What the fix broke.** A `BPCHAR` was refused in three places where it had worked.
- A percentile now sorts an array of the key and the value.
- A recursion's `UNION` keeps each spelling, and they are merged afterwards. So it waits for its end, and no `LIMIT` ends it. A step that could tell two spellings apart is still refused.
- A key is allowed, [for values without last spaces](bpchar-key-refuses-last-spaces.md).

**Test.** The second half of `padded-text.sql`, and `ConstantsTest.aPaddedTextKeepsItsPaddingBesideAText`.

**Cost.** A mix is padded and trimmed row by row, and a `BPCHAR` column skips no segments.
