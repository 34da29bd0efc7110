# A query that halted a worker was handed to its other replicas

2027-01-05

## How it showed
A task that filled the heap halted its node. To the gateway that was a crash like any other, so it gave the task to the next replica.

## Cause
The node halted without a word.

## Fix
If the heap runs out in a task and the node must halt, it first fails that task's query with 53200, and waits 100 ms for the message to leave.

## Test
`HaltedWorkerTest`.

## Cost
The task that meets the full heap is usually, but not always, the one that filled it. Nothing is said if another thread meets it first, and nodes that run the same job at the same moment may all halt.
