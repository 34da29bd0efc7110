# Measuring release 0.2.0

Status: current

In short: the raw figures behind the manual, beside older builds and other engines, and what could not be measured again.

2027-01-10. Every run had a virtual machine of its own, with 32 cores of an AMD EPYC and 128 GB. Two builds took turns, and the newer client timed both, as in [Three builds and one client](../project/three-builds-and-one-client.md).
Times are in milliseconds. Figures with commas between them are runs, in their order.

## The problem
Most of the manual's figures were one or two releases old, and there was not the machine time to take them all again. The main job came first, then the comparison with other engines. A figure that was not taken again was cut, or is marked.

## The freight mix
    ./tideline bench --seed 41 --query-seed 90417 --per-kind 100 --secondary-per-kind 35 --warm-up 500 --peer-seconds 20 --targets=tail,streaming,modes,duckdb

The third run of 9c7a9ebc1 had `--targets=tail,duckdb,clusters`, and the first version had `tail,duckdb`. All 10,584 answers were right. The nodes were started afresh for each run.

| p99 | f7221848: healthy | slow and failing | 9c7a9ebc1: healthy | slow and failing |
|---|---|---|---|---|
| filter | 20.5, 20.2, 18.5 | 31.9, 31.9, 33.4 | 16.3, 18.5, 17.9 | 40.5, 28.4, 34.7 |
| reachability | 31.9, 27.4, 34.1 | 34.8, 36.6, 37.7 | 35.1, 36.2, 33.0 | 39.0, 42.5, 38.7 |
| maximum | 45.9, 43.7, 41.9 | 58.3, 53.7, 59.5 | 46.0, 50.4, 58.7 | 61.3, 53.7, 54.6 |
| chained | 111, 89.3, 90.8 | 133, 115, 112 | 68.9, 70.6, 70.3 | 78.5, 73.6, 83.2 |
| distinct | 88.6, 93.2, 79.6 | 119, 114, 108 | 80.7, 89.8, 81.9 | 105, 94.0, 110 |
| sum | 149, 130, 122 | 199, 165, 193 (missed) | 106, 116, 115 | 121, 125, 138 |
| geometric mean | 59.4, 54.5, 53.5 | 76.7, 71.8, 74.9 | 50.0, 54.0, 53.3 | 67.8, 61.9, 67.3 |

| medians | f7221848 | 9c7a9ebc1 |
|---|---|---|
| geometric mean of 18 queries | 24.5, 22.4, 22.4 | 26.3, 29.5, 28.2 |
| DuckDB's, in the same run | 74.7, 68.4, 65.7 | 80.3, 84.5, 87.7 |
| `filter_one_shipment` | 2.0, 2.1, 1.7 | 3.4, 4.2, 3.5 |
| `max_by_sensor` | 9.8, 6.7, 8.0 | 13.3, 15.3, 15.0 |
| `reach` | 17.9, 16.4, 15.3 | 24.3, 31.9, 32.5 |
| `chain_shock_to_customer` | 78.8, 72.1, 69.7 | 48.3, 55.6, 53.5 |
| `sum_by_day` | 74.1, 68.0, 72.7 | 54.0, 62.6, 60.7 |

**The main job's number is a tenth better than the first version's, and the typical query is a quarter slower.** The heaviest queries gained, and the lightest lost 1.5 to 15 ms each.
DuckDB was also a quarter slower in the newer build's runs, on the same file and cores. We did not find out why. Those runs used about twice the processor time, so the nodes may still have been compiling after 500 queries of warming up.
The ratio within a run, 0.32 to 0.35, may therefore flatter us, and the manual gives all six of DuckDB's times.

| one node slow; two runs, each query once | first row | 90% of rows | final |
|---|---|---|---|
| streaming and hedging | 21.0, 23.9 | 32.0, 35.0 | 33.1, 38.2 |
| hedging alone | 30.4, 39.1 | 31.5, 40.4 | 31.8, 40.6 |
| streaming alone | 55.4, 85.0 | 78.3, 118 | 186, 294 |
| neither | 193, 183 | 194, 184 | 195, 184 |

A filter's first row came after 3.2 to 9.8 ms.

Trino and Spark ran **once**, and not three times, since their turn takes nine minutes. Neither can run the two recursive queries. Both were still warming: Trino's last round of warming took 1,171 and its timed one 784, and Spark's 1,331 and 1,147.

| | healthy: queries; median; p99 | one worker slow |
|---|---|---|
| Tideline, whose tasks also fail when a node is slow | 500; 24.6; 108 | 500; 28.1; 130 |
| Trino | 19; 552; 4,997 | 3; 7,968; 13,315 |
| Trino with task retry | 16; 869; 4,779 | 3; 7,910; 9,916 |
| Spark with speculation | 16; 958; 4,667 | 8; 1,113; 6,860 |

### A comparison that showed nothing
We also timed `bench kernels` at three million rows on five nodes that shared four cores of a busy machine, hoping that processor time would be steady. It was not.
Over DuckDB's, 0171020f took 1.32, 1.72 and 1.68 for the freight mix, and 9c7a9ebc1 took 1.55, 2.09 and 1.71. For `fleet` they took 1.36, 1.19 and 1.27, against 1.16, 1.13 and 1.24. Each pair leans the same way, but the ranges overlap.

## One large node
`bench kernels --workload fleet --seed 6029 --nodes 1 --memory 60g --pin 0`, at 1d7a013bf. Each is one run on a newly started node, with right answers, while the host withheld 88 s.

| cores | geometric mean; DuckDB's | groupings; joins, over DuckDB's | first runs over later ones |
|---|---|---|---|
| 8 | 70.1; 122.3 | 0.72; 0.46 | 1.60 |
| 30 | 30.3; 46.4 | 0.76; 0.58 | 2.80 |

No query took more than twice DuckDB's time and 5 ms.

## The day in memory
`bench day --pin 0 --seconds 16 --seed 9410N --build CHECKOUT`, for N from 1 to 3. None of 25,774 and 25,187 requests was wrong, failed or cut off. Each cell has the p99 of the three runs.

| | 0171020f | 7247fcbcd |
|---|---|---|
| seconds withheld by the host | 890, 291, 69 | 557, 159, 31 |
| settled: ad hoc; dashboard; lookup | 173, 144, 163; 147, 136, 129; 21, 21, 23 | 473, 157, 152; 416, 135, 120; 95, 23, 40 |
| with events: the same | 369, 268, 185; 300, 211, 163; 81, 77, 52 | 267, 176, 247; 157, 143, 183; 65, 26, 35 |
| commits; their median | 175, 110, 75; 66, 33, 23 | 173, 78, 93; 28, 26, 30 |
| a slow node, others: ad hoc; commit | 306, 231, 174; 113, 98, 61 | 235, 260, 213; 362, 90, 109 |
| its own clients: the same | 639, 581, 1,117; 1,044, 2,251, 821 | 512, 430, 621; 790, 695, 754 |
| its own clients' median commit | 149, 146, 147 | 371, 270, 294 |
| the leader dies: ad hoc; commit | 539, 606, 350; 504, 551, 131 | 920, 421, 274; 1,155, 461, 170 |
| a second node dies: the same | 478, 300, 598; 154, 112, 121 | 733, 543, 315; 260, 113, 112 |
| the highest rate | 50, 83, 91 | 50, 91, 91 |

The host grew calmer throughout, which favours the newer build in each pair. The two cannot be told apart, but for a slow node's own clients: their p99 is better in every pair, and their median commit takes twice as long.
Commits no longer take three times as long. In the calmest pair their median was 30 against 23.

## What failed, and what was not measured
We allowed each `bench kernels` 80 s. That was a wrong guess, and for part of the time the host withheld up to 2,118 s of processor time in a run. All six runs on 16 nodes, and the one on five, were ended before they printed a figure.
We also guessed three minutes for a day, and it took five. So these were not measured on the final code: the day on disk, the day from Kafka with faults, an upsert's cost, the cost of a commit on 48 nodes, TPC-DS, and the other workloads on 5 or 16 nodes.

## The day on disk
One run of 7247fcbcd, with `--on-disk --seed 90817 --seconds 20`, while a drill had four other cores of the machine. None of 4,734 requests was wrong, failed or cut off. It was not timed against an earlier build.

| p99, ms | idle disks | busy | busy, and one slow |
|---|--:|--:|--:|
| dashboards | 75 | 175 | 232 |
| lookups | 20 | 86 | 836 |

A lone scan got 97% of the disks' rate, and eight like scans read 1.27 of one's bytes. On busy disks, the median long scan that streams sent its first row after 60 ms and 90% after 13.2 s, and ended at 18.2 s.
