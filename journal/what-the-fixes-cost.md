# What the fixes cost

2027-01-05

Each bug's entry has its own cost. This is their sum, at 6c6e3d5a against 82c65289. The two ran alternately, three times each, on an idle machine of 32 cores, with five one-core nodes.
The fixes that came after 6c6e3d5a were not measured.

| | 82c65289 | 6c6e3d5a |
|---|---|---|
| freight mix, healthy: typical query, ms | 20.3, 20.7, 20.5 | 21.5, 26.1, 21.5 |
| its tail, ms | 49.6, 47.0, 45.4 | 50.1, 53.0, 47.9 |
| with a slow node and failing tasks: typical query, ms | 18.8, 19.7, 18.8 | 20.8, 20.6, 19.6 |
| its tail, ms | 42.2, 44.1, 39.4 | 44.1, 44.7, 43.4 |
| an `INSERT` of one row, ms | 13.5, 12.7, 13.9 | 13.9, 13.0, 14.0 |

By the medians, queries are 5 to 10% slower, and small commits 3%. We did not look for which fixes are the cause. No answer was wrong.

```sh
./tideline bench --conditions healthy,slow+failing --rows 10000000 --per-kind 100 --query-seed 1 --pin 0
```

The commits were the second of two runs of `seq 2000 | sed 's/.*/INSERT INTO t VALUES (&);/' | psql`, into a table of eight partitions on a fresh cluster.

## Upgrading
- It takes one full stop, since `WIRE` is 5. Folders of 43ed0e0 and 82c65289 open in place (`OldFolderTest`), and [there is no way back](last-release-opens-upgraded-folders.md) but a copy of them.
- `load` must be of the nodes' build.
- Until every member has started once with this build, or been drained, only the gateway checks a write's rights and the catalog's budget.
- A file that is tiled from now on takes [two or three more bytes for each row](override-deletes-rows-that-it-lists.md).

## Availability
- A starting node [logs that it has started](paused-commit-is-saved-with-no-copy.md), and so waits while the catalog takes no writes.
- After a `40003`, other writes of that connection to the same tables [get 55000](repeat-in-another-form.md), until the write is repeated or the load id is set or reset.
- A folder [belongs to one address](swapped-disks-delete-every-copy.md).
- For 30 s after overload, [a dead leader is replaced more slowly](busy-machine-leaves-no-leader.md).
- A node whose network thread [stands still for two minutes](leader-freezes-as-it-steps-down.md) stops.
