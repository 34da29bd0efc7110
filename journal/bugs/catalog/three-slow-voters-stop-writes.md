# Three voters that turn slow at once can stop writes for seconds

Status: open

2027-01-10

**How it showed.** With the leader and two more voters slow for 25 s, the longest gap in writes was 1.3 to 6.2 s in three runs. The target is 1.5.

**One cause is mended:** [the old leader logged beyond its heir](a-note-spoils-the-hand-over.md). With the heir's requests for votes delayed by 150 ms, the unmended code needed a second election in three trials of three, after three or four voters had refused the heir, with gaps of 1.9 to 2.4 s. After the mend no voter refused it in nine. We had taken this for the cause of the 6.2 s, and were probably wrong.

**Since then,** an heir that [proves slow at once](slow-leader-stalls-writes-longer-than-a-paused-one.md) is no longer protected. These trials were not repeated.

**The larger cause is open: the heir can be one of the slow voters.** The leader chooses 0.2 s into the fault, probably before it has heard the others' word. `Reigns` then protects the heir until its slowness has lasted, and it hands over again at 4.3 to 4.8 s. On an idle machine, the first trial on each of twelve new clusters had these gaps, in seconds:

| | as built | with votes delayed |
|---|---|---|
| before the mend | 4.3, 0.7, 1.4 | 1.9, 2.1, 2.4 |
| after | 3.3, 1.2, 4.0 | 3.0, 3.4, 3.0 |

Every gap of 3 s or more had two elections, and the four timelines that we kept show a second hand-over. That is five of six after the mend and one of six before. We know no reason why the mend should make it likelier, and have not ruled it out. Six later trials on those clusters had 0.7 to 1.5 s. Two cures are not built: let a leader that was impaired when it was elected yield at once, and choose an heir that has answered several pings promptly.

**With a healthy heir.** After the mend, three trials on four cores of an overloaded machine had gaps of 1.3, 2.3 and 3.2 s. Each had one election, which the heir won. Six before it, on the same machine while it was quieter, had 0.8 to 1.5. In the trial of 2.3 s:

| seconds into the fault | |
|--:|---|
| 0.2 | the three know that they are slow |
| 0.8 | the heir stands. The leader needed five of its turns of 5 ms to get there. |
| 1.2 | it has a slow voter's vote |
| 1.6 | a slow voter has synced its first entry |
| 2.9 | the first write ends |

The last step is from reading. By then the waiting commits have outlasted their stream's patience, so each is withdrawn and then commits alone. That is about nine rounds of the catalog, and each needs a slow voter until one is replaced, about six seconds into the fault. A gateway gains nothing by withdrawing while it is the catalog that is slow, so its patience could stand still meanwhile. That is not built.

**Since then.** A read of the catalog waited 250 ms before it asked a slow voter, even when it could not do without one. It now asks at once (`QuorumReadsTest`), and a `Withdraw` ends with the stream's verdict. That is no cure. Eight nodes on four cores of a machine with a load of 120 to 200 had gaps of 3.1, 1.9, 8.2, 4.1, 8.9, 3.4 and 1.7 s. They were not compared with the earlier build.
- In the trial of 8.9 s the leader chose a slow heir 1 ms after its own verdict, and the heir handed over again 6 s later.
- With a healthy heir the gaps were 4.1 and 3.4 s, and the hand-over began after 1.4 and 0.8 s.
- The best trial was the one in which the slow leader was protected, and kept the lead for five seconds.

So a leader might wait some 300 ms for the others' word, and keep the lead if most voters prove slow, until one is replaced. That is not built.
