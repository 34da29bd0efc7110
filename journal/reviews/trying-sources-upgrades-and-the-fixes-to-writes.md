# Trying sources, upgrades and the fixes to writes

Status: current

In short: nine independent model reviews made 46 finds, and 24 of them were in the day's own fixes or beside them.

2027-01-10. Three reviews tried the build that added sources, functions and enums. Six more each tried a family of fixes. All ran real nodes, on a busy machine. Each find has its file among [the bugs](../bugs/README.md).

| what was tried | finds | what held |
|---|--:|---|
| keys, purges, shared scans, sort keys | 4 | 13,902 transactions under 14 kinds of fault, against about 35 promises. 805 answers on throttled disks. |
| sources, functions, enums | 12 | 75,660 messages through kills, pauses and migrations, each saved once. |
| salvage, overrides, backups, upgrades | 6 | 17 overrides. 5,000 writes on a secured cluster with cut links, and seven restores. |
| the fixes to values and sources | 5 | 120,000 messages through two kills, and 636 copied tables. |
| the fixes to writes and locks | 6 | 900 wide upserts against PostgreSQL. |
| the fixes to `ALTER` | 4 | 45,000 statements that b35764360 had logged replayed alike. |
| the fixes to policies, dumps and rights | 4 | 500 views and policies through an upgrade and a dump. No hidden row was shown. |
| the fixes to drains, elections and memory | 2 more | A drill with seed 770413. |
| the fixes of those finds | 3 | 16 clients mixing locks, upserts, `TRUNCATE` and `setval`. |

## What we learned
- **The worst two came from mending a catalog rule.** The log holds refused commands too, so a changed verdict undid a committed block, or ran a refused `DROP`, during the upgrade. Neither raised an alarm: a bookmark that is behind the replayed tip is compared only by its leader, and not by its hash. That gap has [since been closed](../bugs/catalog/replay-that-differs-raises-no-alarm.md).
- **Eleven finds were made by the fixes themselves.** One small convenience, a guess at a key's member, deleted other rows.
- **Random faults again lost nothing.** Every loss came from reading the code.

The reviews also compared each test that was replaced or changed with its old form. They found one weaker, `StoredFeatures`, which has its checks back, and that nothing now asserts how a foreign key's `CASCADE` is listed.

## What it all cost
b35764360 and 7d6fca9c6 ran in turn on 32 idle cores. No answer was wrong or failed. The later build also has the work on speed that came before these fixes, so this shows only that the fixes did not undo it. The day has no busy key, where upserts fell from 444 a second to 68 in one noisy run.

    ./tideline bench day --pin 0 --rows 20000000 --seconds 16 --seed 60217 --phases warm,settled,events

| with events; p99 in ms, in three runs | b35764360 | 7d6fca9c6 |
|---|---|---|
| ad hoc | 109, 181, 121 | 107, 92, 84 |
| dashboards | 112, 114, 136 | 89, 90, 92 |
| lookups | 23, 16, 34 | 16, 16, 21 |
| commits | 143, 140, 152 | 60, 58, 53 |

## Leads that nobody followed
- A drain was unfinished after 320 s, while a gateway was paused and nodes restarted.
- A tight loop of `CREATE INDEX` and `SET DEFAULT` held up lone inserts for 12 s.
- `status` may stay `DEGRADED` for the whole of `keep_history` after `SALVAGE ... ACCEPT LOSS`.
- Converting a column to text got `42883` where a check compared it with a decimal.
- An enum's labels can be read without `USAGE` on its schema. So they can in PostgreSQL, in `pg_enum`.
- `ST_Covers` differs from PostGIS within rounding of an edge, and across an edge that two parts share.
- `nullif` of a `CHAR(n)` and a text keeps padding that PostgreSQL drops, and a function's `char[]` argument loses it. A foreign `NUMERIC[]` refuses a file's `DECIMAL[]`.
- Not tried: sources with TLS; keepers on 32 nodes; real mounts and power cuts after their fixes.
- Tried later, with no find: 20,000 messages through five cuts of links, with four readers, and a paused `COPY` on real MinIO.
