# The soak could not read its own join in time

2027-01-09. Found by the long tests.

**How it showed.** "A statement has not ended in 60 s", after 20 minutes, and after two on a starved machine.

**Cause.** Before each reading, the soak waits a minute for its statements to end. Its oversized join was written to get 53200, but is now answered, with 288 million rows.
Alone on five cores that took 53 s, and the soak's own client used 36 s of processor time to read it. And it grows: every inserted row has `n = 0`, so an hour's 18,000 make it about 700 million rows.
That had not ended after 140 s, with no other client. The same run showed [a real bug](read-starts-over-for-ever-on-faltering-nodes.md), which added 42 s.

**Fix.** The test was wrong. The join runs beside the other clients as before, but once they have been paused, its next row cancels it. It must still end within the minute, so one that stalls fails the soak.
Before the traffic starts it is read once to its end, and its rows are now counted. The seed, the slack and the other traffic are as they were.

Waiting for as long as rows come would have added up to sixty whole joins to the hour.

**Cost.** A minute more at the start. On a slow machine the join seldom reaches its end beside the others.
