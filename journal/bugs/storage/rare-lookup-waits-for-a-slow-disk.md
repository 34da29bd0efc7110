# A rare lookup takes over a second beside long scans and a slow disk

Status: open

2027-01-10

**How it shows.** In a working day on disk, with long scans on every disk and one disk slow, a lookup took 1.4 s.

**Still open.** A traced lookup of 1.7 s had waited for one read that was already at the slow disk. Such a read [is now left after 150 ms](../../decisions/storage/several-disks-at-once.md#a-late-read-by-itself), but only on a disk whose rate has been measured, and the whole day has not run since.

**Slower than at 2751fc384?** With one seed, lookups beside a slow disk had a p99 of 196, 622 and 1,054 ms, against 75, 99 and 269. With another seed they were no slower. Two leads were checked by reading only.
Searches for keys do go ahead of lookups at a disk, but that day had no source, and so no table with a key. And a thread that must be started anew costs far less than that. It has not been measured again.
