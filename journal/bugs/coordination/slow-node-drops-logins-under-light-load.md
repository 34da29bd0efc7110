# A slow node drops logins under a light load

Status: fixed

In short: a login waited for every commit before the last definition; now a neighbour sends the users, and a login that is held up gets an error.

2027-01-10. An independent model review of slow nodes made six users beside three commits a second. None got in through a node that was stopped for 95 ms of every 100. Each socket was closed after 30 s or more, with no error. b35764360 does the same.

**Causes.**
- One definition after a backlog brought back [the whole wait](slow-node-never-catches-up-with-commits.md).
- A cluster's first login also committed the key for unknown users' salts, and waited for that.
- A node's first login loads the JDK's ciphers, which took about ten seconds there.
- `SqlListener` then evicted the socket, as it does a stranger's.

**Fix.** A neighbour reads the catalog, and sends the users if any definition has changed (`LatestUsers`). Roles, limits and defaults come from those while they are newer than the copy, so a login sees a `REVOKE` as before. A slow node leaves the key to another, and every node loads the ciphers as it starts.
A socket is closed only while the node waits for the client. After 25 s a login gets `57P03` instead (`LoginClock`).

**Tried.** Appliers at a nice value of -20, and not -5: the logins were still dropped, in one run. With the users fetched by the network thread, and cold ciphers, they took 12 to 29 s.

**Cost.** All users travel for a slow node's first login after each definition. A directory's user whose groups have changed still needs a commit, and so the copy.

**Tests.** `OpenSlowNodeIssuesTest.aLoginAfterADefinition`, which was an expected failure, `LaggingCopyTest` and `LoginClockTest`.
