# One group's string_agg must fit in memory

2027-01-05. **Open.**

**How it shows.** A `string_agg` that puts 60 MB into one value gets 53200 on nodes of 512 MB, although their disks have room.

**Cause.** A grouping spills by key, so one group's state stays whole. The result is one value too, and no step can pass on a value in parts.

**Tried.** The state now takes a little over twice its texts [where it took eight times](long-texts-get-53200.md), so 21 MB fit on such a node. That only moves the limit.

**Test.** `OneLargeGroupTest`, which is expected to fail.
