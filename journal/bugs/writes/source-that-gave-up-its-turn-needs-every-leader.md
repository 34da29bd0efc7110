# A source that gave up its turn needed every leader

Status: fixed

In short: each new consumer began with a check that one offline partition fails.

2027-01-10. An independent model review of [the turns](../memory/many-sources-with-a-backlog-halt-nodes.md) took one partition offline. Five of eleven sources stopped reading the healthy ones.

**Fix.** A reader checks that Kafka still has its offsets when it starts, and after an error that will not pass by itself. In between, a poll finds deleted messages and a remade topic anyway.

**Left.** A reader that starts while a partition is offline still waits for it, as it always has.

**Test.** `ManySourcesTest.thoseThatTakeTurnsGoOnWhileAPartitionIsOffline`.
