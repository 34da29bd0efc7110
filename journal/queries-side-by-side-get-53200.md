# Large queries through one gateway can still fail each other (open)

2027-01-05

**How it shows.** A `DISTINCT` and a join, each over 600,000 texts of 256 bytes above an unordered `LIMIT`, ran at once through one node of 512 MB. In both of two tries at least one got 53200:
"A node ran short of memory, and this query was using the most". Run alone, neither ran short. Other queries are promised to be no cause of 53200.

**Cause.** Not traced. Both spilled on the gateway, and its heap filled although its pool is bounded, so they hold something that is not charged. A node whose heap stays full
[stops the greediest query](../docs/limits.md), and then the next.

**Test.** None, since it depends on timing and on the collector.
