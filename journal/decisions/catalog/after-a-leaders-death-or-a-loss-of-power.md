# After a leader's death, or a loss of all power

Status: current

In short: three waits after an election are cut, by reading and untimed; a restart's long catching up is the log's replay by cold code, and is not mended.

2027-01-10. Follows [the third run on 200 machines](../coordination/where-a-short-query-waits.md).

## Commits when the leader dies
Their p99 rose from 417 ms to 993. Of 271 commits, that is the eight that began in the first 260 ms. With b35764360 those all ended about 570 ms after the first began, and since then between 670 and 1,370. It is one election each, so a part may be chance.

| wait, found by reading | now |
|---|---|
| Only a new leader said that it leads, and gossip takes 110 ms a hop among 200 nodes. Even the voters, one of which runs the streams, waited for that. | A voter notes its leader once that has committed an entry of its own. |
| A far node rested for 250 ms after each failed attempt. | News of another leader ends the rest. |
| A gateway that had begun a `Withdraw` saw it through, by way of the tree, though its stream had meanwhile saved the rows. | The verdict ends it. |

None was timed, and the first two have no test of their own, since they change only when a hint arrives.

## After a loss of all power
Five nodes on four cores of a busy machine were killed and started again, once each.

| the log since the last snapshot | until all answered |
|---|--:|
| nearly empty | 13 s |
| 2,550 entries | 24 s |

In the second, a voter took 14 s from its start until it had caught up, and answered 1.4 s later. So an entry costs about 4 ms, with cold code and beside the warm-up. A voter keeps up to 8,192 entries, or five minutes of them, which fits the 35 s on 200 machines.

A snapshot there took 15 to 220 ms, for under 1 MB. So snapshots that come more often while they are cheap should end most of the wait. That was not tried: it cuts the log that lagging voters are fed from.
