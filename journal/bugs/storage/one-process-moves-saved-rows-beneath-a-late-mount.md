# One process moved saved rows beneath a late mount

Status: fixed

In short: a start made a missing `--data` folder again, on the disk beneath.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** The process started before its disk was mounted. New segments, and older ones that it moved to even out the disks, went into the new folder. The mount then hid them, and their tables gave `58000`.

**Cause.** A running node never makes such a folder again, but a starting one could not tell it from a disk that is being added.

**Fix.** The file `known-disks`, in the node's own folder, lists the folders that it has used and where their disks were mounted. A known folder is never made again. One that is there, but lacks the node's mark and now lies on the file system beneath, is not used either: that is a `--data` which names the mount point itself.
The node serves without the disk, and takes it up when it is mounted.

**Cost.** Whoever replaces a disk while the node is down must create the folder, as the manual already asks. The first start after the upgrade knows no disks yet.

**Tests.** `OneProcessTest.itWritesNothingBeneathADiskThatIsMountedLate`, `KnownDisksTest`.
