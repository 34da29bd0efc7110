# Coordination on 200 machines

2027-01-08.

## The question for real machines
Written before the run. The simulation now charges for messages, but its prices are guesses, and it has no compiler, collector, tunnel or queue.
On 200 one-core machines, with the build before these changes and the build after them:

1. Are the healthy tail and the busy cell gone?
2. What do the gateway, a relay and a plain node then spend their processor on, and what keeps a crowd from the roofline?
3. Which values of `Tempo`, and how many bytes for a fetch, are best? One build reads them from a file, so that warm processes can try each in turn.

One machine cannot answer this: 200 processes on 32 cores are starved, and fewer than 32 nodes have no relays.
