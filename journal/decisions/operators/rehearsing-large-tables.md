# Rehearsing large tables

Status: current

In short: first runs were slow because the rehearsal's tables were too small to take the paths of real ones. Compiling without guesses cost more than it gained.

2027-01-10. This adds to [Warm before the first query](warm-before-the-first-query.md) and [Thirty cores](thirty-cores.md).

## The problem
After its rehearsal, a node's first run of each of the portal's 48 queries still took twice its later ones. The target is 1.3.
Unless it says otherwise, a figure is one run on one node of four cores, on a Xeon whose other cores were overloaded. Times are geometric means.

A profile of the first pass, with the compiler's log, showed where that goes:

| in the first pass | |
|---|--:|
| compilers, of all processor time | 22% |
| compute threads in code that is not optimised | 8% of their time |
| optimised code thrown away, for a class or a branch that it had never met | about 800 times |
| reading and unpacking columns, loading classes, linking | under 1% each |

The means hide the worst. `url_search` took 430 ms against 51: the rehearsal's texts were under 64 KB, so the loop of the Vector API had never run to its end, and such code is a hundred times slower until it is compiled again.
The rehearsal's engines took themselves for nodes of one core, and its segments had 10,000 rows. So no shuffle had pages, no groups were shared, and no table gave up merging.

## The options
| | first run, ms | later | ratio | |
|---|--:|--:|--:|---|
| as it was | 167 | 88 | 1.9 | |
| no guesses (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`), both profiled | 147 against 164 | 86 against 84 | | Code was thrown away 156 times in all against 1,794. But it also turns off the hoisting of range checks: `url_lengths` used 706 ms against 471, and `correlations` 796 against 652. Not kept. |
| **more shapes and types, and large tables** | 116 | 79 | 1.47 | kept |

There are now 84 shapes. A node with four cores and a heap of 6 GB also has a table of 560,000 rows, and engines that take themselves for large ones, on one thread each. The clusters take turns, so that code is not optimised for one kind alone.
Each round begins with empty caches, so that unpacking is compiled too.

On five nodes of six cores of an idle EPYC, one run each, the portal's first runs went from 2.01 to **1.56** times the later ones: 80 ms to 60, beside 40 and 39. The rehearsal took 29 s against 17.
The new shapes were written with the portal's misses in view, so the held-out `fleet` is the fairer figure. On the same five nodes, alternately, with every answer checked:

| `fleet` | b35764360 | 1caaffe2b, with other work of that day |
|---|--:|--:|
| first runs, ms | 117, 112, 110 | 88, 83, 88 |
| later runs | 56.6, 53.2, 54.2 | 48.2, 48.5, 48.4 |
| first over later | 2.07, 2.11, 2.04 | 1.83, 1.72, 1.83 |
| later, over DuckDB's | 1.29, 1.22, 1.25 | 1.14, 1.11, 1.12 |

Both targets are missed. In the first of the earlier build's runs we saw no end of its rehearsal within 30 s.

## What stands in the way
- **The real path is not rehearsed.** Sessions, sockets, the queue and the stored segments' classes first run for a client, and throw away the control code that knew only their stand-ins. A node's very first query takes 120 ms against 8, and each short one after it 10 to 15 ms more.
  A query through the node's own port would mend that, but would need a login, and would show in the audit trail.
- **A loop is optimised for the data that it first saw.** No list of shapes covers every branch.

## A wrong guess
That a limit of 256 MB would do for the large tables, as it had in the first trials. When one engine gets most of a shuffle it spills, and a rehearsal has no disk, so it stopped early.
