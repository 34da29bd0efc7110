# Waiters for one lock stopped the cluster

Status: fixed

In short: each command about a lock went through all pairs of waiters, on every node.

2027-01-10. Found by an independent model review of limits.

**How it showed.** Beside 1,500 sessions that waited for one advisory lock, a bystander's `INSERT` got `58000`.

**Cause.** `LockRules` was quadratic, and worse in its search for deadlocks. Each waiter also searched the whole list 200 times a second, and each stopped writer sent a command every second.

**Fix.** `LockQueue` passes over a subject's locks once. A node indexes the list once for each change, and wakes only the waiters whose turn has come. One command a second moves the clock for all its writers.

**Test.** `LockRulesTest`, which also checks the queues against the old rules, since logs are replayed.

**Cost.** None.
