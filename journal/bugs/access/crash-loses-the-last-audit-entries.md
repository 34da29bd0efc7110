# A crash loses the last audit entries

Status: open

In short: no entry is recorded twice, and a crash or a power cut loses about 20 ms of them. A lost disk still loses five seconds.

2027-01-10. Listed by an independent model review of the known bugs.

**Cause.** Entries of reads, writes and logins waited in memory for the next batch. A first fix appended them to a file in `unsaved-audit/`, but did not sync it, and a batch whose outcome was unknown was simply written again.

**Mended.** A thread appends and syncs them, without constants. It then rests for 20 ms, or for four times as long as that took. No statement waits for it.
Each run of a node numbers its entries, and a batch's commit moves that run's count in the catalog (`AuditProgress`). It is refused if the count has passed its first entry. So any batch, or any old file, can be sent again, even while an earlier try is still on its way.
That replaces the separate path of a node that stops, with its load id.

| against doubles | verdict |
|---|---|
| A load id for each batch | Three million ids a day on 200 nodes, each kept for a week. |
| Look for the batch in the table | A try that is still on its way would be missed, and a lost file of the trail would stop it. |
| A count among the users' settings | Each batch would then be a definition, and could not share a commit. |
| **A count of its own, as a source has offsets** | The catalog keeps 16 runs of each node. A disk from before those would repeat the five seconds in its file. |

**What cannot be mended.** The file has one copy. For an entry to outlast the machine, it would have to be on other nodes before its statement's first row is sent: whatever is sent sooner can be read and then go unrecorded.
Every lookup would then wait for three disks, and the statement in `norDoesTheLossOfItsFile`, which fails because three nodes are down, could not even report that. Shorter batches would shrink the five seconds, but not end them, at a commit each.

**No double.** A write that a slow gateway passed on and then gave up has [a row for that try](passed-write-has-no-address-in-the-audit.md), with `57014`, beside the one that was saved. Both ran.

**Cost.** While the trail is on and statements run, up to 50 syncs a second on the node's main disk, and at most a fifth of that disk's time. One more step in each batch's commit, and a new part of the catalog's image, in revision 14.

**Tests.** `AuditTest.aCrashLosesNoEntryThatWaitedToBeSaved` and `norIsOneThatWasSavedBeforeTheCrashRecordedAgain`, `AuditProgressTest` and `UnsavedAuditTest`. `norDoesTheLossOfItsFile` is expected to fail.
