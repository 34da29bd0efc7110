# The soak could not read its own join in time

2027-01-09. Found by the long tests.

**How it showed.** "A statement has not ended in 60 s", after 20 minutes, and after two on a starved machine.

**Cause.** Before each reading, the soak waits a minute for its statements to end. Its oversized join was written to get 53200, but is now answered, with 288 million rows.
Alone on five cores that took 53 s, and the soak's own client used 36 s of processor time to read it. And it grows: every inserted row has `n = 0`, so an hour's 18,000 make it about 700 million rows.
That had not ended after 140 s, with no other client. The same run showed [a real bug](read-starts-over-for-ever-on-faltering-nodes.md), which added 42 s.

**Fix.** The test was wrong. The join runs beside the other clients as before, but once they have been paused, its next row cancels it. It must still end within the minute, so one that stalls fails the soak.
Before the traffic starts it is read once to its end, and its rows are now counted. The seed, the slack and the other traffic are as they were.

Waiting for as long as rows come would have added up to sixty whole joins to the hour.

**Cost.** A minute more at the start. On a slow machine the join seldom reaches its end beside the others. An independent model review judged the old test wrong, and this one less strict: a leak at the join's end, or a join that only trickles, could now pass.

**Still open.** `./tideline drill --secure --soak 40 --seed 1` then ran to its end. None of about 89,000 operations failed, but **the soak did**, on two gauges:

- Files. Our change made pauses short, so the readings no longer [waited for the sweep](the-soak-counted-files-too-soon.md). They now wait after a join that was cut short. No whole run has been made since.
- One node's heap rose by 3,120 KB, where 3,072 are allowed, and two others came close. What grew was kept states, the newest load ids and the records of dropped tables. Each has a bound, but we have not seen the heap level off.
