# What the round's fixes cost on the working day

Status: current

In short: no cost stands out from the noise, and commits take under half of b35764360's time.

2027-01-11. The day on eight nodes, on one machine of 32 cores, with three runs of each build in turn. No answer was wrong, failed or cut off.

    ./tideline bench day --pin 0 --rows 20000000 --seconds 16 --seed 60317 --phases warm,settled,events,slow

The host was busy: a run waited up to 139 s for its processors, where a quiet one waits 7. So a difference of 10 to 30% could be hidden, or false. Each cell is the median of three runs. The candidate is fb67053db, which still had the mark of a `VARCHAR`.

| median; p99, ms | b35764360 | fb67053db | a960c41de | fb67053db |
|---|--:|--:|--:|--:|
| settled: ad hoc | 22; 90 | 27; 84 | 28; 120 | 32; 113 |
| dashboard | 17; 67 | 22; 87 | 22; 124 | 25; 120 |
| lookup | 4.8; 18 | 5.4; 26 | 5.8; 29 | 6.8; 22 |
| with events: ad hoc | 25; 134 | 24; 113 | 27; 101 | 29; 119 |
| commit | 65; 153 | 24; 79 | 25; 99 | 28; 82 |
| a slow node: others' ad hoc | 27; 103 | 27; 104 | 30; 133 | 32; 119 |
| others' commits | 50; 138 | 20; 67 | 23; 73 | 24; 71 |
| its own ad hoc | 163; 405 | 151; 260 | 154; 286 | 156; 285 |
| its own commits | 262; 747 | 270; 400 | 263; 542 | 271; 501 |

**Unsettled.** The settled medians are 10 to 31% higher in both comparisons, though within the range of the earlier builds' runs. The candidate's worst p99s were 176 ms for settled ad hoc queries, 192 for others' commits and 678 for the slow node's own queries, where b35764360's worst was 3,182.
The slow node's own commits miss their target in all twelve runs. The audit trail's syncs, sources' turns and paced products are not a part of this day, and were not timed.
