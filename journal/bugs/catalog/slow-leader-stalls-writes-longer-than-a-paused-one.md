# A slow leader stalled writes for longer than a paused one

Status: fixed

In short: only the slow leader could give up the lead; now three voters that are well elect past it.

2027-01-10. Found by an independent model review of stalls.

**How it showed.** With the leader and one more of five stopped for 95 ms of every 100, healthy nodes' worst writes took 3.0, 5.2 and 4.4 s. With both paused they took 1.1 s.

**Cause.** A hand-over takes the leader many of its short turns, and it takes no writes meanwhile. Its heir could be the other slow voter, which `Reigns` then protected.

**Fix.** A voter that is well counts an unfit leader as silent, whatever it sends, and the usual election follows. Unfit is what would make that leader yield: its verdict in gossip, or a second of this voter's own complaints. The same three faults then cost 0.8, 0.7 and 0.8 s.
An heir is not protected for its first two seconds, unless its forerunner's reign was short too. In a cluster of over 45, a leader that answers no ping may now be silent for one second, and not three. Neither of those two was timed.

**Cost.** A leader that is wrongly found slow may lose the lead by an election, and not by a hand-over.

**Tests.** `CandidacyTest` has three voters that find the leader unfit, and two that must unseat nobody. `ReignsTest` has the heir. The drill has `slow_leader`.
