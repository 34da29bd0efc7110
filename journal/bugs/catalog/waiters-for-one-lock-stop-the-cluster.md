# Waiters for one lock stopped the cluster

Status: fixed

In short: each command about a lock went through all pairs of waiters, on every node.

2027-01-10. Found by an independent model review of limits.

**How it showed.** Beside 1,500 sessions that waited for one advisory lock, a bystander's `INSERT` got `58000`.

**Cause.** `LockRules` was quadratic, and worse in its search for deadlocks. Each waiter also searched the whole list 200 times a second, and each stopped writer sent a command every second.

**Fix.** `LockQueue` passes over a subject's locks once. A node indexes the list once for each change, and wakes only the waiters whose turn has come. One command a second moves the clock for all its writers.

**Test.** `LockRulesTest`, which also checks the queues against the old rules, since logs are replayed.

**Cost.** None.

## A burst
1,500 requests at once still went into the log ahead of everyone's commits, and over half the processor time went to their threads' looks for a cancel.
Now `CommandGate` lets four requests for a key, and four releases, leave a node at a time, and each waiter of a crowd looks less often: at worst once a second, which is then how late its `lock_timeout` or cancel can be, [once it has waited two seconds](crowd-on-one-lock-makes-every-lock-timeout-late.md). `CommandGateTest` has the gate.

| five cold nodes on three cores, one run each | a bystander's worst `INSERT` |
|---|---|
| no gate | no answer in 30 s |
| a gate that opened for all once nothing had ended for 2 s | no answer in 20 s, and in 30 s: starved nodes opened it |
| a gate that opens only after a command got no answer, and fewer looks | 7.5 s, and 0.3 s while they all hung up |

The last two changes were not timed apart. What is left is [that of any burst of statements](../coordination/burst-of-statements-stalls-cold-nodes.md).
