# One message down and one up

2027-01-08. This replaces the portions and part of the tempo of [Coordination on 200 machines](coordination-on-200-machines.md).

## The problem
On 200 one-core machines a crowd got a quarter of what the processors could give. In the best trial a query still sent 4,400 messages, where a scan needs 400:
690 assignments, 700 pieces, 570 requests for more, 920 pings and answers, 450 recalls and answers, 350 notices of its life and end, and 630 fetches and answers.

## The questions for real machines
Written before the first run. The simulation has no compiler, cache, tunnel or host that steals time, and it promised twice what the machines gave last time.

1. With one portion for each node, and shares dealt by learnt speeds, is the busiest node within 1.3x of the median?
2. With a quarter of the messages, where does a node's time go? Profiles of a gateway and of plain nodes should say.
3. Do more seats, longer turns or fewer urgent threads help?

Before the second run: the first left the processors 30% idle, and its profiles were lost.

4. Is that for want of seats, or of balance? Do quicker speeds, and keeping relays and reducers off laggards, help?
5. Does the working day run on 200 machines, and what are its tails?
