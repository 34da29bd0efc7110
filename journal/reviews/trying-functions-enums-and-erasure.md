# Trying functions, enums and erasure

Status: current

In short: erased rows stayed in memory, a fresh view lent its owner's rights, and a test had been eased.

2027-01-10. This is a model's review. It wrote none of the code, read most of what was merged between b35764360 and c8ed51d62, and tried its own inputs beside PostgreSQL 15. Everything shared four cores, and each fault run was made once. It mended nothing. "Mended" means that its steps were repeated afterwards: at c8ed51d62, or for SQL's types and functions at 8df013e6a and 7d97eb10e.

## What did not hold
| kind | what happens | cause |
|---|---|---|
| erasure, mended | **A table of 5,000 rows was joined once, and emptied.** After three times `erase_within`, all its texts were among every node's live objects. | Named broadcasts never expired. |
| erasure, mended | The gateway kept a further copy, and every node kept the segments' least and greatest values. | Nor did the planner's samples, or the catalog's recent entries. |
| leak, mended | **A fresh view called another user's formula.** That user replaced it with a query, and at once read rows that a policy hid. | Beneath the view, functions read as its owner. PostgreSQL waits for the owner's refresh. |
| leak, mended | Every `reader` could read the rejected messages of a table that had been revoked from them. | The table of rejects got the default grants. |
| leak, mended | A table was dropped, then the enum that its policy named. Another user made that type with its labels reversed, and saw every row after `UNDROP`. | Stored texts know a type only by its name. |
| loss, mended | **A dump did not restore a table whose enum was outside `public`,** a function that returns an enum, or a table that had outlasted its type. | Such a type could be made, but not named. |
| wrong, mended | Set operations and `coalesce` of `CHAR(n)` and `VARCHAR` kept `'a'` and `'a '` apart. `coalesce(c, 'x') LIKE 'x'` was false. | The common type was `TEXT`, or had the column's length. |
| wrong, mended | `crosstab` put months 1, 10 and 11 first, and found no category `'t'`. | Values became texts by a cast, and before they were sorted. |
| wrong, mended | Under `DMY`, `json_to_record` read a `date` day first, and a `date[]` month first. | Not traced. |
| wrong, mended | A recursion whose step gave another `STRUCT` kept the first one's fields, so 1.234 showed as 1.2. | Structs of any fields are one type. |
| wrong | `concat(coalesce(c, 'x'), '.')` lacks the padding of `c`. | An expression has one length, as the manual says. |
| error | `DROP TYPE` does not conflict with an open block whose new view names it. | The name is no premise of the commit. |

## Tests that were changed
- **`FullForAMomentTest` had been eased twice:** from 48 nodes that were held for 400 ms four times a second, with a margin of 60 ms, to 32 nodes, 300 ms once a second, and 75 ms. At 9c7a9ebc1 the first form failed, with a p90 of 379 ms against a limit of 145, and so did the second, with 387 against 215. With handing back switched off, they gave 433 and 428, and the eased form failed too. The scheduler has since been changed, and the file is again that of 946afac89.
- **`LendingTreeTest`** went with its class. `BorrowingAmongCellsTest` is stricter about rows, bytes and silent nodes. But it has 48 nodes, so nothing now bounds how many nodes ask one holder among 200 or 1,000, as the old test did.
- **`WitnessReportTest` and `StartingOverTest`** are as strict. The planner has learnt that `x + 1` and `x * 3` show the partition key, so their old keys no longer set off what they test. Their assertions are unchanged, and would fail if that happened again.
- **`DemoAndBenchTest`** keeps the seed that failed, its workload and its demand of no wrong answer. The figure that it no longer asks for depended on speed.
- The changes to `OldFolderTest`, `BackupTest`, `GatheringTest`, `StateExpiryTest`, `UserFunctionsTest` and `OpenPlanIssuesTest` add checks, or follow new names. `OldFolderTest` lists tables without the audit trail's.
- `SharedScansTest` keeps its case and its bounds, and gains one in which every node has a slow disk. A test that was new in `DiskQueueTest` lets its modelled disk settle for 60 s, where its first form had 20, with the same limit.

Only the first was judged by running it.

## What held
- **Five nodes, upgraded from 0171020f after a crash, and then paused and killed for 200 s.** Sort keys, an enum's labels, a function and a joined table kept changing. All 3,950 answers of joins, groupings, top rows and a fresh view were right and fresh, and so was a resumed subscription at 232 commits. At c8ed51d62, with `erase_within` at 30 s and five kills, so were 2,629 more.
- **Sort keys over tiles.** In one process that was killed four times, blocks changed two tables of 5.5 million rows while upkeep tiled and sorted them. Every count, sum and `AS OF` was right. Two runs on five nodes were right too, but showed no tiles: a lone partition is spread over them.
- **Two entries of a stream at once, at 852c9ece6.** In 270 s of kills, pauses and orderly stops, 14,510 small writes were acknowledged, some as twins under one load id. Each was there once, and no refused one. With orderly stops only, the audit trail had exactly the 6,669 writes that had run.
- **Against PostgreSQL:** about 2,400 random queries with `EXCLUDE`, SQL functions, correlated set operations, word boundaries and the new kernels, over half of them on five nodes with shrunken sizes and failing tasks. Two differed, in the last digit that was compared. All 1,054 grouping sets over functions that were not refused agreed, and so did the rows of 126 pipelined batches of inserts and upserts.
- Policies and column grants held through functions, `crosstab`, sketches and casts to enums. Replacing a policy's function ended subscriptions and refused commits.
- A backup and a dump kept overloaded functions, defaults, policies and sort keys after tables, columns and schemas were renamed. Kafka's messages were held to enums, `CHAR(n)` and keys.

## Wrong guesses
That kept states would keep an enum's old order, that a broadcast's name could stand for rows in another order, and that a slice would be written in a column's widened type.
Thirty-two grouping sets seemed wrong, but PostgreSQL 15 had inlined the functions. With that prevented, it agreed.

## Not tried
Slices, relays and handing back on real nodes, which need 32 of them. Slow disks, cut links, overrides and the console were at most read.
