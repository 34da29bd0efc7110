# A slow node drops logins under a light load

Status: open

In short: a login waits for the last definition, and so for every commit before it.

2027-01-10. An independent model review of slow nodes made six users beside three commits a second. None got in through a node that was stopped for 95 ms of every 100. Each socket was closed after 30 s or more, with no error. b35764360 does the same. The machine was overloaded, which may matter.

**Cause.** One definition after a backlog brings back [the whole wait](slow-node-never-catches-up-with-commits.md). `SqlListener` then evicts the socket, as it does a stranger's.

**Tried.** Appliers at a nice value of -20, and not -5: the logins were still dropped, in one run.

**Lead.** A helper could supply the user's verifier, and a login that the node itself has held up could get an error.

**Test.** `OpenSlowNodeIssuesTest.aLoginAfterADefinition`, which is expected to fail.
