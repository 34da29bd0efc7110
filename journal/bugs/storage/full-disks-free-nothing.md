# On full disks, a delete freed nothing

Status: fixed

In short: a purge needed more room than a full disk keeps.

2027-01-10. An independent model review of limits filled every disk and deleted nine rows in ten. Loads still failed a minute later, and `status` said `HEALTHY`.

**Cause.** The copier wanted 256 MB and twice the old file, and a full disk refused the smaller copy as it does any file.

**Fix.** A file that replaces one with more rows may use half of the disk's reserve. The copier asks for twice the share that survives. `status` says `DEGRADED` while a node has no disk with room. A disk counts as full an eighth of the reserve early: on real nodes, refused loads left a sliver, and all stayed `ok`.

**Left.** A segment whose survivors take over a quarter of the reserve waits until smaller ones have made room. The old files stay for as long as `keep_history` says.

**Cost.** The catalog's log is sure of half the reserve, and no longer of all.

**Tests.** `FullDiskTest` and `DiskStatusTest`. The copier's part needs small file systems, and was tried on real nodes only: five disks of 120 MB were back to 87 MB free or more a minute after the delete.
