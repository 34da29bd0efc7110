# Cores for the classes that judge time

Status: current

In short: ten cores are set aside, and each such class is pinned to its own share of them.

2027-01-10.

**The problem.** Three full runs of four failed, each for one class: `DrillTest`, `DemoAndBenchTest` and `LargeGraphTest`. The suite reserved cores but enforced nothing, and it keeps all 32 busy. A drill of seven nodes is known to break its promise of availability on four cores, and got whatever its neighbours left. The report cut each cause to 200 characters, so the first two were never explained.

| option | verdict |
|---|---|
| Larger weights | Tried before, for `LargeGraphTest`. It failed again: the other classes use more than they reserve. |
| Pin every class to its weight | Not built. A cluster's start is a burst on five cores or more, so all 200 acceptance classes would slow down and meet new timings. |
| `nice` | Linux shares processors between sessions first, and each node is one. |
| Run them alone, at the end | Not built. It adds their 20 minutes to the run. |
| **Set ten cores aside until the last has ended** | Built, as `Schedule`. Others are started on the remaining cores meanwhile. |

A class is marked `timed` in `weights.txt` if it asserts a duration, or that no request was cut off. What it gets is now the same in every run, so `taskset` repeats it. Memory bandwidth and the disk are still shared.

A failure's cause now follows its line at once, with both ends of a long message and its causes. The summary adds the load and the classes that ran beside it.
