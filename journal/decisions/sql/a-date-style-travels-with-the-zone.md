# A date style travels with the zone

Status: current

2027-01-10

## The problem
Dates that are not in ISO's form were the commonest refusal in two outside suites: 282 of 2,808. `DateStyle` was held to ISO, and its order meant nothing.

A style matters wherever a time's text is read or written: constants, parameters, casts, `COPY`, arrays, results that another node encodes, prepared statements that move, and the stored texts of views,
functions, defaults, checks and policies. The session's zone already reached all of those, each after a bug of its own.

## Options
None was timed: ISO texts take the same path as before, after one look at their first digits.

| option | verdict |
|---|---|
| A second value beside the zone | About 40 signatures and six stored or sent records. Any place that forgot it would take a day for a month, in silence. |
| **The zone has a style** | Chosen. Its stored name gains ` in German, DMY` unless the style is the usual one, so nothing that was stored changes. A zone that comes from no session reads only ISO, so a place that forgets fails with `0A000`, and files are never guessed at. |

A text that does not start as ISO's does is respelled in that order, and then read by the one parser. `DateStylesTest` compares generated texts with PostgreSQL in all three orders; 4,500 agreed.

## Where we differ from PostgreSQL, on purpose
- **A cast in a stored definition keeps its author's style.** In PostgreSQL a view's `written::date` is 3 April for one reader and 4 March for another.
- **`TRY_CAST` reads only ISO until a style is set.** We first let it follow `CAST`. But `coalesce(try_cast(t AS date), to_date(t, 'DD/MM/YYYY'))` is how people read mixed columns today, and stored views with it would have swapped days and months on upgrade.
- **JDBC is refused another output than ISO.** It hangs up when told of one. Our shell and `export` ask in the same way, since they read the texts. It is known by its start-up parameter `DateStyle=ISO`; libpq spells the name in lower case.
- **Under another output, the session's own abbreviations come first.** Rows that one node encoded may be decoded by another, and `IST` must then mean what it meant. PostgreSQL 15 reads India's as Israel's.

Days of the year (`2026.063`), Julian days and `today` are still refused.
