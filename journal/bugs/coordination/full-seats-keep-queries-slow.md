# On 200 machines, closed seats leave a long line

Status: open

2027-01-10

**How it shows.** Seats close while a third of the cores' time is idle, probably because gateways lag while they plan with cold code. At nine tenths of capacity, the line that forms takes twenty seconds to clear.

**Still open.** [Where the time goes](../../decisions/testing/where-the-time-goes.md#the-second-state-is-a-backlog) has the measurements, and a cure to try.
