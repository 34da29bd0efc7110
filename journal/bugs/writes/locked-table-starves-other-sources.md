# A locked table starved other sources

Status: fixed

In short: readers that waited for a lock kept their turns to fetch.

2027-01-10. An independent model review of [the turns](../memory/many-sources-with-a-backlog-halt-nodes.md) found it within minutes. We had written it down as a small cost, thinking of 32 such readers. With three brokers ten are enough, and one user can make them.

**Fix.** With a turn, a commit waits five seconds for a lock, and then tries again, unless others want the turn. A reader also asks where its partitions end before it lines up, since its lag had read 0 meanwhile.

**Test.** `ManySourcesTest.thoseThatWaitForALockLetAnotherFetch`.
