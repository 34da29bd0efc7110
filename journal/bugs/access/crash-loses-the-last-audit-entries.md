# A crash loses the last audit entries

Status: open

In short: a killed process now loses about 20 ms of them, but a power cut or a lost disk still loses five seconds.

2027-01-10. Listed by an independent model review of the known bugs.

**Cause.** Entries of reads, writes and logins waited in memory for the next batch.

**Mended.** A thread appends them to the node's file in `unsaved-audit/`, without constants, at most every 20 ms. The file is begun anew after each batch, and the next start saves what is left. No statement waits for it.

**Left.** The file is not synced, and has one copy. To outlast the machine, an entry would have to be on three nodes before its statement's first row is sent. Every lookup would then cost a commit, and no query could run without a quorum. PostgreSQL does not sync its log either.
A crash between a batch's commit and the file's renewal records that batch twice. A load id for each batch would prevent that, at three million ids a day on 200 nodes.

**Cost.** While the trail is on, one unsynced append for each statement, and at most 50 a second. Each text is scanned for constants twice.

**Tests.** `AuditTest.aCrashLosesNoEntryThatWaitedToBeSaved`. `norDoesTheLossOfItsFile` is expected to fail.
