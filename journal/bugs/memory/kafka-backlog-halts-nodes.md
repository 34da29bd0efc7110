# A backlog of short messages halted nodes

Status: fixed

In short: a commit was bounded by its messages' bytes, and not by its rows'.

2027-01-10. An independent model review of sources read 200,000 messages of 25 bytes into a table of 1,500 columns. Three nodes of five died in turn, as each took over the source.

**Cause.** We had assumed that rows take about as much as their messages. Here 60,000 took 720 MB.

**Fix.** `RowSizes` cuts a commit by its tables' widths and defaults, and by how often a message is copied. After `53200` the saver tries half, and for a lone message it names the offset to skip.

**Left.** A default is counted by its text, so `repeat('x', 1000000)` is not. No test has the halving. One message of 330 MB fails while it is polled, before any of this, and Kafka's client does not say where. The reader then saves what it has, and names the next offset of each partition that is behind (`PendingMessagesTest`). It cannot reject that message by itself.

**Test.** `KafkaSourceTest.aBacklogOfShortMessagesFillsAWideTable`.
