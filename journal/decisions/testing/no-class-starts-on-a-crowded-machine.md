# No class starts on a crowded machine

Status: current

In short: beyond a quarter of the cores, a class starts only while there are at most 1.25 runnable threads for each.

2027-01-10.

**The problem.** Classes use two to four times the cores that they reserve, so a full run had a load of 77 to 92 on 32 cores. The last five tests that failed by chance were all races, which such a load widens. Each is mended at its cause, but there are over 5,000 tests, and one failure refuses a submission.

| option | verdict |
|---|---|
| Larger weights | They go stale, and a class's start is far heavier than the rest of it. |
| Ask Linux before each start, but always give out half of the cores | Tried. The load stayed near 80, with some other work on the machine, and the cores were 99% busy with twelve classes. Half was already too many. |
| **The same, with a quarter** | Built, as `Crowding`. The quarter keeps other programs' load from stopping the suite. |

**It gains less than we hoped.** A full run then had a mean load of 68 and a peak of 102, and took 31 minutes. With half it had 81 and 110, beside other work. Our guess is that several classes start in one lull, before any has started its nodes. Spacing the starts was not tried.

No test's limits, seeds or workload changed. The price is that the suite finds fewer races by accident. To look for them, run a class beside busy loops.
