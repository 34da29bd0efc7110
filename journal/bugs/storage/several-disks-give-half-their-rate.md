# Scans get half the rate of several disks, and share no reads when far apart

Status: open

2027-01-10

**How it shows.** On six nodes with four disks each, and 8 chunks on a disk, scans get 54 to 59% of the disks' sum. One node gets 90%. During a repair beside three slow disks of 24, the slowest dashboard took 2.3 to 3.7 s.
Scans that are more than 4,096 splits apart share no reads, since [their splits are made as they are dealt](../../decisions/coordination/splits-made-as-they-are-dealt.md).

**Still open.** [Keeping several disks at work](../../decisions/storage/several-disks-at-once.md#what-stands-in-the-way) has the causes: splits are not dealt by disk, and a repair reads from a slow disk as readily as from a sound one.
