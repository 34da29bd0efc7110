# The test of the day on disk lacks a figure

Status: fixed

In short: the test asked for a figure that only some seeds give on a slow machine, and took its seed from the clock.

2027-01-10. `DemoAndBenchTest.theDayOnDiskChecksLongScansBesideCommits` failed in a full run, with seed 1799571642922. The log was cut, so a failed or wrong request was the first fear.

The test wanted `busy_disks_first_row_ms`, the median over those long scans that stream: two kinds of five. Each of its two scanners begins with one long scan of a random kind, and gets to its second only if six queries end within three seconds. With that seed the first that streams is the 13th query of one scanner.

| that seed | long scans that stream | the figure | wrong, failed or cut off |
|---|--:|---|--:|
| on 32 cores | 1 of 5 | 46 ms | 0 |
| on one core | 0 | absent | 0 |

So on a machine that is slow enough, 36% of seeds fail, and the product is not at fault. The test now asks for the same figure of the lone scans, whose kinds are fixed, and for the busy disks' reads. It keeps the seed that failed. Its workload, and its demand of no wrong, failed or cut-off request, are unchanged.
