# Idle sessions filled a gateway

2027-01-05

**How it showed.** An independent review tried what a session can keep, on nodes of 512 MB. The first of these halted a node, and needs no role. The others filled its heap, which stalled or failed bystanders.

| what was kept | cause | fix | test in `ClientBuffersTest` |
|---|---|---|---|
| 250 KB of prepared statements in each of 880 sessions | 256 KB were free for each connection, and a thousand of those are the whole heap. | All free allowances together are at most an eighth of the heap. | `manySessionsThatEachKeepALittleHaltNobody` |
| thousands of portals of `SHOW ALL` or `EXPLAIN` | Only a query's plan was charged, and these hold rows instead. | `Rows.keptBytes` counts them. | `portalsOfShowComeOutOfTheirUsersShare` |
| `SELECT $65535`, or many stars, prepared and described | A statement was charged for its text, but remembers each parameter and column. | It is charged before it does. | `whatADescribedStatementRemembersComesOutOfItsUsersShare` |
| cursors in a script of the console | A script was charged only for its syntax tree. | It has a `ConnectionMemory`, like any session. | `theConsolesCursorsComeOutOfTheirUsersShare` |
| 68 open transactions, each begun after a large view was replaced | Each keeps its snapshot, and what is dropped leaves the catalog's budget. | `HeldCatalogs` refuses a further snapshot to a user whose open ones keep too much that was dropped. | `aUsersOpenTransactionsKeepOnlySoMuchThatWasDropped` |

The console also refused a deep expression that the SQL port answers, since it described the plan on its own small stack (`theConsoleAnswersADeepStatement`).

**What a second review found.**
- A session beyond its free allowance, whose user's share was used up, got 53200 for every statement, even the `DEALLOCATE ALL` that the error advises. With the smaller allowance, a few dozen prepared statements
  were enough. The first 4 KB of a message, its syntax tree, and the unnamed statement and portal are now free besides (`aUserWhoIsOverItsShareCanStillLetGo`).
- Each user could keep a quarter of the heap in old snapshots. That now shrinks with what others keep (`usersTogetherKeepOnlySoMuchThatWasDropped`).

**Cost.** On a small node, a user whose share is used up can run only short statements. A node of 512 MB holds about 30,000 prepared statements for one user.

**Still open.** [The limit](../docs/limits.md#connections) on old snapshots leaves each user one for nothing, so very many users together can still keep more.
It does not count lists of segments that compaction has replaced. Both are known from reading the code, and have not been made to fill a heap.
`HeldCatalogsTest` has one user keep ten times the limit in replaced pages, and is reported as skipped while that is allowed. No fix was tried: to count them, each statement would have to compare its snapshot with the last, table by table.
