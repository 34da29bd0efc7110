# Commits that upsert waited behind long scans

Status: fixed

In short: such a commit had holders read back the files that it had just shipped, as upkeep. Its search for keys read one segment at a time, and three times over.

2027-01-10. Found by an independent model review of the day on disk, where they took 0.5 s at p99, 3.0 s beside a slow disk and 6.5 s beside long scans.

**Causes,** from thread dumps and the code.
- A commit to a table with keys stages its other rows before it takes its turn. It then took those files for an earlier statement's, and had their holders verify them. That is a read, and it waited behind the scans. After 300 ms the commit fetched the files and stored them again.
- A holder searched its hundreds of segments one after another, and each read waited for the disk.
- After 100 ms every open segment went to a second holder, and then to a third, even if all were equally busy. Nobody told the losers to stop.

**Fix.**
- Files that the commit itself has shipped in the last five seconds are not read back, as those of a plain commit never were. Other small files are read back as by a short query.
- Up to eight threads search. `SearchPatience` asks a second holder only for one that is slower than the rest. The loser is told to stop, and is passed over for five seconds. A slow disk may refuse the first try, as it does a query's.

**Figures.** One run each, with five nodes, the broker and the driver on three cores, so they are only hints. A second run of the first column had 2,698 and 7,975 on busy disks, beside the same load.

    ./tideline bench day --on-disk --kafka --nodes 5 --cores 1 --memory 1200m --rows 1500000 --disk-rate 8 --rate 5 --times-caches 12 --seconds 25 --seed 5 --phases warm,idle_disks,busy_disks,slow_disk

| commits: median and p99, in ms | before | the search alone, with thread dumps | both |
|---|---|---|---|
| idle disks | 738, 1,413 | | 648, 1,201 |
| beside eight scans | 2,307, 4,268 | 1,756, 4,762 | 904, 3,314 |
| and one slow disk | 1,498, 3,157 | | 635, 1,348 |
| MB read on idle disks | 322 | | 119 |

The p99 beside scans is still far from the idle one, and so was the dashboards' in that run (3,026). See the last section.

**Tests.** `WriteSetTest.aCommitDoesNotHaveHoldersReadWhatItHasJustShipped`, `WriteSetTest.keysAreEachFoundOnceBySeveralThreadsAndPastASilentHolder` and `SearchPatienceTest`.

**Cost.** A disk that is lost in those five seconds leaves the commit a copy short until repair, as for any commit. A large search takes more of a disk at once, ahead of scans.

**Wrong guesses.** That the search had neither the short lane nor a second replica: it had both. And that lone upserts would show it: five workloads of those, on 32 partitions, stayed under 1.5 s. It takes a commit that also appends to another table.

**A lead.** A rewrite that has lost once holds the table's turn while it reads its parts, as upkeep.

## What is left is the catalog's
The same day ran once more, with the source's thread sampled ten times a second by a patch that was not kept. Commits took 1.3 s at p99 on idle disks, 6.1 s beside the scans, and 4.1 s with a slow disk too.

| while it was not waiting for messages, the thread waited for | samples | longest |
|---|--:|--:|
| the catalog, to save or read | 132 | 2.7 s |
| replicas, to store its files | 59 | under 0.6 s |
| the search for keys | 36 | under 0.6 s |

Both waits of over a second were for one entry of the log, as a phase's scans began, and the leader changed during or just after each. So this is [the stall on saturated cores](../catalog/writes-stall-on-saturated-cores.md), or a log that shares a busy disk. We did not tell those apart.
No rewrite that was saved had taken the table's turn, so the lead above played no part.
