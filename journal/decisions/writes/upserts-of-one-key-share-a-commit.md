# Upserts of one key share a commit

Status: current

In short: a group writes every member's rows to its files, and masks those that a later member replaces. Subscriptions read the files unmasked.

2027-01-10. [A subscription missed upserts that shared a commit](../../bugs/writes/subscription-misses-upserts-that-share-a-commit.md). The first fix gave each a commit, and 16 clients of one key fell from 444 a second to 68.

| option | verdict |
|---|---|
| Share only while nobody subscribes | Not built. A subscription may resume from a past commit, on any node. |
| The replaced rows in a file of their own | Not built. Its own commit strikes it off, so no snapshot keeps it for a subscription that is behind. |
| **In the same files as the live rows, masked by the same commit** | Chosen. To a subscription it is just like an insert and a later delete that it reads together. |

No stored form and no verdict changes. `Insertion` is no part of the catalog, and in a `SharedCommit` it keeps its segments as they were appended. No earlier build deleted a shared commit's own rows.
Whoever adds inserted rows to earlier states first compares the counts of live rows, and so sees that something was deleted.

A row that its own transaction replaces is still never written. If a file would have no live row, as when an update moves a row to another partition, the members commit one by one.

**The risk.** The rows to mask are found by `PartitionOrder.placesOf`, which must agree with the order in which `SegmentCutter` writes them. `SegmentCutterTest.rowsLieWhereTheirPlacesSay` holds the two together.

**Tests.** `WriteDoorTest.upsertsOfBusyKeysEachKeepTheirOwnRows`, and `WaitingInsertsTest.upsertsOfOneKeyShareACommitWhichHasEachOnesLastRow`.

**Figures.** 16 clients on five nodes that shared three cores, in two runs of four seconds. Through one gateway they made 188 and 261 upserts a second of one key, and 249 and 301 with a key each. Through five it was 59 and 84, against 66 and 81, since gateways still take turns. The nodes were cold, so compare these only with each other.
