# A slow gateway slows its own clients

Status: open

2027-01-10

**How it shows.** It hands its reads to others, but still parses, passes rows on and collects its garbage. A statement that meets a collection waits for six of its pauses or more.

**Still open.** [Counting a slow node's pauses](../../decisions/coordination/counting-a-slow-nodes-pauses.md) has the figures. Only a client that moves, as through the proxy, avoids them.

2027-01-10: in [three pairs of days](../../decisions/testing/measuring-the-release.md#the-day-in-memory), the median commit of a slow node's own clients took 270 to 371 ms, against 146 to 149 at 0171020f, though its p99 was better. The cause is not known.
