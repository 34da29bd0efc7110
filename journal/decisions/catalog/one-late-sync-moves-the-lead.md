# One late sync moves the lead

Status: current

In short: a leader hands over once its own sync is 250 ms behind two followers', and five times as long as theirs.

2027-01-10.

## The problem
Ratis commits nothing that the leader has not synced. When its syncs began to take 1.5 s, other nodes' commits had a p99 of 1.0 to 1.5 s. The leader waited until five entries had outrun its disk, and then for its next look, up to 600 ms later. A table's stream has one entry under way at a time, so five are slow to come.

## Options
| option | |
|---|---|
| Commit on three followers' syncs, without the leader's | Not built. Raft allows it, and no commit would wait. But it means changing Ratis, and the argument for restarts with old disks. |
| Use the account's `slow disk` | It takes six seconds to say so. |
| Count one sync that is 250 ms late, and look at once | Chosen (`DiskRace`). |

A hand-over among healthy nodes takes tens of milliseconds, so a false alarm costs less than the sync that raised it. `Reigns` still bounds how often the lead moves. A look out of turn no longer runs `Succession`, whose two looks in a row must be apart in time.

## Numbers
Nine nodes on four cores of a busy machine, in single trials. From the first write that met the slow disk, the hand-over began after 0.77 s before, and 0.32 s after.

On an idle machine, nine nodes shared eight cores, and the fault lasted 7 s. In three runs each, in turn, other nodes' commits had a p99 of 992, 1,380 and 1,277 ms before, and 80, 483 and 310 after. With about 50 commits in a trial, that is the worst one. The longest gap in writes fell from 1.0 to 1.4 s to 0.4 to 0.6.

The target of 1.25 times the healthy p99 and 50 ms stays out of reach of any rule that must first see a sync be late.
