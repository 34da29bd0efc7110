# `round`, `substring` and some Chinese codes differed from PostgreSQL

Status: open

2027-01-09. Left open by the fixes for [parameters](../clients/parameter-of-date-or-round-gets-the-wrong-type.md) and [Japanese](../clients/copy-changes-japanese-characters.md). An independent model review found the refusal of NaN.

| how it showed | cause | fix |
|---|---|---|
| `round('1.5', 2)` gave `1.5` | Only parameters were taken for decimals. | Constants are too. Views before dialect 6 are translated with a cast. |
| `round($1, 2)` of NaN got `0A000` | No decimal here holds NaN or an infinity. | Such a text is rounded as a double. |
| `substring(t, $1, $2)` took positions | We lacked the form with a `SIMILAR` pattern, which PostgreSQL prefers. | `SimilarPatterns` spells it as two regular expressions. |
| 38 codes of `GB18030` gave other characters | Java has a later edition. | `CharacterVariants` exchanges them. |
| `windows-950` gave other characters | PostgreSQL takes it for `BIG5`. | So do we, with the table that has PostgreSQL's seven extra characters. |
| Five codes of `BIG5` differed | PostgreSQL reads U+FFFD, which loses them. | `Big5Decoder` refuses them. Two repeat other codes' characters, so only the bytes show them. |

**What would not do.** PostgreSQL's one expression for a marked pattern mixes lazy and greedy repeats, which our matcher refuses. A lazy one now removes the prefix, and a greedy one takes the part.
That is exact only without groups and alternatives, so a marked pattern with those gets `0A000`.

**Not mended.** If a client has been told that the result of `round($1, 2)` is a decimal, or sends NaN as one, it still gets `0A000`. That takes a NaN in every decimal type. Sending the doubles under the promised type was considered, and not built: `coalesce(price, round($1, 2))` would pass rounded prices off as exact.

**Test.** The ends of `functions.sql` and `parameters.sql`, `CopyOptionsTest` and `OldConstantsTest`.

**Cost.** A dialect. As in PostgreSQL, two positions that are sent without types need a cast.
