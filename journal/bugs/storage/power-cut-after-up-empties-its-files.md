# A power cut after `up` emptied its files

Status: fixed

In short: each small file was written in its own way, and those of `up` were never synced.

2027-01-10. Found by an independent model review of the operator's tools.

**How it showed.** On ext4, `cluster.properties` or `data-folders` was empty after the cut. `up` then said "Cannot parse null string", or started without a disk, whose saved rows gave `58000`.

**Cause.** There were a dozen ways to write a small file or a mark. Those of `up` synced nothing, and a node did not sync its own new folder into its parent.

**Fix.** `DurableFiles` writes a draft, syncs it, renames it and syncs the folder. It also makes marks and folders. The settings, racks, disks, secrets, marks, `authority.pem` and the voters' small files use it, and the copies in `RaftDisk` and `Intake` are gone.
Process ids need no sync. Two notes of the sweeper are still written in place, so that they need no room on a full disk.

**Cost.** Some tens of syncs at a first start. Not timed.

**Test.** `SyncedSettingsTest` has the JVM's recorder list the syncs, since a real cut needs root.
