# A gateway that was paused for five minutes lost its snapshot

2027-01-05

**How it showed.** By reading: the documents admitted it at 82c65289. Files that had been merged or dropped were deleted once a silent gateway had been down for five minutes. If it was only paused, its
query then got `58000` though every node was up.

**Cause.** A dead gateway must not [block deletion](deletion-and-compaction.md) for ever, and a paused one was taken for dead whether or not the room was needed.

**Fix.** `Pins` works out two horizons: of all gateways, and of those that have been heard from. The sweeper goes by the first. A gateway is left out of it only if it has been
drained, or if its machine refuses connections, since pins end with their process. Files that only a silent gateway can need are kept, oldest first, up to a quarter of the disk's free space.

An independent review found that this bounded only their bytes. With one machine switched off for days, every small write that had been merged stayed as a file, until memory or inodes
ran out. So a node keeps at most 20,000 such files.

Beyond that they go, and such a query may fail: the disks lack room for it. A write that the gateway had not yet committed is still ended after five minutes, with nothing saved,
since an open upload also holds up drains. A firewall that rejects connections, and does not just drop them, makes a gateway look dead, and it is given up after five minutes as before.

We checked both on real nodes, with the five minutes shortened, and eight open blocks on a gateway that was first rejected and then paused. Blocks that had stored files or made a table got `58000` at `COMMIT`, whether they
first read, wrote more or went back to a savepoint. Nothing of them was saved, and a repeat under a load id was saved once. The old snapshot gave its right answer after the pause, and `58000` after the rejection. A firewall's
reset cannot be told from that of a machine whose node has died, and the files of a dead node must go, so this stays.

**Tests.** In `CompactionAndDeletionTest`: `aGatewayKeepsItsSnapshotHoweverLongItIsPausedUnlessTheDisksNeedTheRoom` and `onlySoManyFilesAreKeptForAMachineThatStaysSilent`.

**Cost.** While a machine is switched off or cut off, and not drained, old files may take up to a fifth of the space that would be free. The answers about pins changed.
