# Unsteady machines, and a day on 200

2027-01-08. This adds to [One message down and one up](one-message-down-and-one-up.md).

## The questions for real machines
Written before the run. One machine has no hosts that steal time, and its 32 cores cannot run 200 nodes.

1. Does a node's usual lag pick out the machines that lose time to their hosts, and does keeping work off them end the redos and shorten the tail?
2. How many seats fill the processors?
3. Does a restarted node now answer its clients promptly?
4. What rate of the working day do 200 machines hold, and do events still stall groupings by the key?
