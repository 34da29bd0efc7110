# A cut log meets a longer one, and a repeat finds no rows

2027-01-08. A model's review of load ids by checksum, `init`, the fixes for Ratis, the cutting of the log, `salvage`, idle cursors, admission and hedging. The reviewer wrote none of them.
Reading found two bugs, and both then showed on real nodes.

## One returning voter stopped every node as forked
Raft says that a follower drops its whole log if that disagrees with a snapshot that it is sent. Ratis only purges the files that end by the snapshot's index.
That did no harm while a leader kept 1,024 entries behind its snapshot. But an idle leader now [keeps none](erasing-the-catalogs-past.md), so it sends a snapshot even to a voter whose log is longer than its own.
That voter's lost entries then lay below its commit index, with another term than the leader's, which is how we recognise a fork.

On five nodes with default settings, 60 clients made tables. The followers were paused for 0.6 s, and the leader was killed. At the second try its log ended at 3,371, and the others came to rest at 3,359.
It was started six minutes later, and **all five nodes stopped** with "the catalog has FORKED". No data was lost. The tests had missed it because they go on writing, so the absent voter's log was always the shorter.

| option | verdict |
|---|---|
| Keep some entries behind the snapshot | They hold the values that the cut is there to erase. |
| Compare no entries below the snapshot | The voter would still stand for election by its lost entries, and could send them as a leader. |
| **Truncate the log at the snapshot's index first, if the terms there differ** | Chosen. An append of that entry would do the same. Ratis then purges the rest, and a crash in between leaves an ordinary short log. |

`CutLogTest` fails without it.

## A repeat that found no rows dropped the first try's
```sql
BEGIN; SET LOCAL tideline.load_id = 'day';
DROP TABLE report; CREATE TABLE report AS SELECT * FROM staging;
DROP TABLE staging; CREATE TABLE staging (x INTEGER); COMMIT;
```
Run twice, this left both tables empty, and succeeded both times. The repeat had no rows, so it was committed without its id, drops and all.
The test of a block that drops what it read had gone with the old design, and its successor had rows in every try.

| option | verdict |
|---|---|
| Check the id for every `DROP` | A client may set its id, make its table again, and then load it. |
| Check only the dropped tables | The id is with the table that got the rows. The repeat would still drop what had reached `staging` since. |
| **Also look in each table that a write names, though it finds no rows or `IF NOT EXISTS` skips it** | Chosen. With no rows at all, the id is checked only if the transaction also drops a table, and is not taken. |

Such a repeat now gets `23505`. `LoadIdRulesTest` has three forms of it.
