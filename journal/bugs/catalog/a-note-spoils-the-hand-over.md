# A note of commits spoiled the hand-over of the lead

Status: fixed

In short: a leader went on logging after it had told its heir to stand, so the heir's log was not the longest.

2027-01-10.

## How it showed
With the leader and two more voters of nine nodes stopped for 95 ms of every 100, writes once stopped for 6.2 s. The last release's longest gap was 1.1 s. That run's logs were not kept.

## The cause
We repeated the fault with Ratis's log on. In four of seven hand-overs from a slow leader, the old leader refused its own heir:

    31.483 n0 sendStartLeaderElection to follower 4, lastEntry=(t:1, i:554)
    32.002 n0 reject ELECTION from 4: our last entry (t:1, i:555) > candidate's last entry (t:1, i:554)

Ratis turns away clients' entries during a hand-over. But [notes of what is committed](../../decisions/catalog/one-round-for-a-commit.md) are ours, and went straight into the log. One is due after nearly every commit, and a slow node's thread writes it late.

In those four the heir's requests reached the other voters before the note did, and it won. If the note comes first, they refuse. The leader is then deposed, and there is no other until a second of silence has passed. The longest logs go first in that election, and they may be the slow voters'.

A drill of the unmended code on saturated cores later showed that course, without Ratis's log of votes. An impaired leader handed over five times in 12 s. Each time the heir turned away one more append, and about a second later voters found that they had no leader. Four times the old leader won again, though an impaired voter goes last among equal logs.

## Options
| option | |
|---|---|
| Let the heir try again once it has the note | Not built. It refuses the old leader's entries from the moment that it stands. |
| Send notes through Ratis's path for clients | Not built. They would be commands, and Ratis reads only its own kind at a restart. |
| Hold notes back during a hand-over | Chosen. One is logged afterwards, by whoever then leads. |

## A second race of the same notes
`RestartTest` once found that a voter, which returned after an override, had cut an acknowledged write from its log and not set the log aside. The test stops all nodes right after that write. We infer that the note had not been written, so the write passed for uncommitted. A leader that stops now logs the note that is due, and waits for its sync. A crash can still come first, as it always could. The override had given that write up either way.

## Tests
`CommitNotesTest` has a case for each. Both fail without their mend.

## Wrong guesses
We first suspected the 400 ms that a voter leaves a candidate, and the call's timeout of 5 s, which with a second of silence makes 6. Neither showed in the logs.
