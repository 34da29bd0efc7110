# Old formats stay where they are read

Status: current

In short: code for revisions that no release had is deleted; the rest is not moved into a converter, since a log cannot be converted on one node.

2027-01-10.

## The problem
About 3,200 lines serve only earlier builds. A review proposed one module that converts a folder or a backup once, so that today's code knows only today's format.

## What is there
| code | what it does | could a converter do it? |
|---|---|---|
| `catalog.state.Earlier*`, `RemovalRules` | replays old entries of the log to the verdicts that they had | Not on one node. The end of a crashed voter's log may or may not be committed, and only an election decides. A voter that was away for the upgrade is sent those entries later. A converter would have to be a voter. |
| `sql.upgrade` | respells old views | It needs the binder and the live catalog, and already runs once, as a command. |
| the readers of older segments | read files until upkeep has rewritten them | It would have to rewrite 60 TB before a node starts. |

So a module would hold the same code, with today's internals made public for it. That was judged by reading, and not tried.

## What was done
The rules of revisions 9 to 11 are deleted, with the test folders of the six revisions that no release had. A node refuses a folder that was last written at 9, 10 or 11, since it would replay its loads to other verdicts.
The folders and backups of every release are still opened in each test run.
