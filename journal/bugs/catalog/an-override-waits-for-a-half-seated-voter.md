# An override waited for ever on a node that was becoming a voter

Status: fixed

In short: the floor was the latest log, and its holder could not stand.

2027-01-10.

Under an override, voters vote only for a candidate whose log reaches the latest that they have heard of. Two kinds of node could hold that log and never stand.

| its log | why it could not stand | now |
|---|---|---|
| names it in the new group, and not in the old | Ratis starts such a node in a state that refuses votes, until a leader addresses it. | We seat it as Raft allows (`RaftRun.takeNewSeat`), and it wins. Nothing is given up. |
| does not name it, since it was still being filled | Only a voter can lead. | The floor is the latest log of a voter. The log says whose entries are given up, as the manual had told the operator to do by hand. |

`RestartTest` has both. Copying the second kind of log to a voter would keep more, and was not built.

Two more kinds were mended later.

**A voter that was leaving.** To pass over its log would give up writes that the override promises to keep. Raft lets it stand, and Ratis does not.

| option | |
|---|---|
| Show Ratis the old group as the new, and let it win so | A new leader's first entry names only the new group, so this would undo the change. A voter that had seen the change end could then be elected by a majority that shares nobody with ours. |
| Add it as a sixth voter | Safe, but nothing else knows how to go from six to five. |
| Exchange the groups only until it asks for a vote | Chosen (`LeavingCandidate`). It finishes the change, Ratis stops it eight seconds later, and the others elect a leader. |

The first try stood in term 2 for ever. A term is raised by asking oneself for a vote, and Ratis does not heed a leaver's name.
It is seated only once it has heard that the change has not ended. A former voter that was seated at every start would fail every ten seconds, and might miss its turn to discard its log.

**No voter has a log, and another node has.** The voters now name that node, and say to copy its log to one of them. `RestartTest` follows that advice.
