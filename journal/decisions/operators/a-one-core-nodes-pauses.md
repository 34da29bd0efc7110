# A one-core node's pauses

Status: current

In short: a full collection for the compiler's sake, pages never touched, scattered kept states, and who goes first on the core.

2027-01-10. This adds to [One-core nodes](one-core-nodes.md) and [Warm before the first query](warm-before-the-first-query.md).

## The problem
A query waits for the worst pause among 190 nodes. In the working day on 200 machines, young collections took 13 ms at the median and 50 at p99, every two seconds, and some full ones 470 to 760.
A job of 2 ms was in line for 59 ms at p99.

## The method
Five nodes with 27 million rows and TLS, at 20 queries and 4,000 events a second. The one that was watched had a core to itself and 3 GB, and was the gateway of one query in 33. The other four shared two cores with the clients,
so clients' times say nothing. The rest of the machine was overloaded. Each figure is one run of 40 s, with about 20 collections, unless it says otherwise.

`perf` showed what a pause was spent on. A heap dump without a collection (`GC.heap_dump -all`) has objects' addresses, so it showed what had survived, and which old objects pointed to young ones.

## Each cause, and its cure
| cause | how we knew | cure | by itself |
|---|---|---|---|
| The JVM frees compiled code only in a full collection, and asks for one when the code passes `SweeperThreshold`: 72 MB. | One of 437 ms, after four minutes. On the 200 machines, two nodes that had not had theirs yet held 71 and 72 MB. | 121 MB, and 24 MB less heap | None in six minutes, at 76 MB. A node that runs for long may still have one. |
| A collection promotes into pages that were never touched. `UntouchedHeap` stopped once half of the machine was in use, and these nodes have three quarters. | Page faults were 29 and 34% of the collector's time here. The system had a fifth of it on the 200 machines. | A node that was given most of its machine touches all its heap. | That share. It was timed with `AlwaysPreTouch` in its place. |
| Each kept state was five objects, to which two hash tables pointed from anywhere in the old generation. | They had about four fifths of the dirty cards, and cards were 36% of a pause. | Two objects, side by side, behind an index of numbers (`FingerprintTable`) | With only 1,000 new states for each collection, among 100,000: 5.2, 5.8, 5.6 ms before, and 0.9, 1.2, 0.9 after. |
| What a cache keeps was copied three times. | The ages in the log. | On one core, twice | 5.6 to 3.8 ms settled, and 8.4 to 6.9 with events. It promoted 75 MB in place of 65. Large scans were not timed, so nodes of more cores keep their setting. |
| Compilers ran beside the collector. | A pause was a fifth longer than its processor time, on the 200 machines. | The collector goes first. | Not timed alone. |
| The network thread took turns with tasks, and with the task that it had just woken. | It waited for 78% as long as it ran. | Ten steps of priority | 19%, switched to and fro every three seconds. |
| The optimising compiler got its share back in every burst, just when queries could least spare it. | Of 22 such spells, 15 ended within 400 ms. | It waits a second first. | Three spells, in which it ran for 0.8 s in place of 4.7. That run had half the backlog, which flatters it. |
| The oldest query went first for up to 600 ms, and a gateway's work went before all. | The timeline. | Queries that have had under 25 ms go first, and get a thread if the line stands still. | Below. |

The priorities need the right to raise one, and apply only where the process has a single core.

## Together
| ms | before | after, but for the tenuring and the compiler | and the tenuring | all |
|---|--:|--:|--:|--:|
| young collections, settled: median; worst | 6.4; 11.1 | 5.6; 7.4 | 3.8; 5.8 | 4.3; 7.0 |
| with events | 9.8; 24.4 | 8.4; 12.7 | 6.9; 9.2 | 7.0; 16.3 |
| p99 in line, jobs of 1 to 5 ms: settled; with events | 53; 34 | 13; 29 | 16; 16 | 38; 15 |
| jobs of 5 to 20 ms | 183; 144 | 41; 134 | 132; 97 | 48; 55 |
| longer jobs | 219; 184 | 162; 224 | 164; 242 | 227; 95 |

A p99 here is of three or four jobs. Long jobs may pay for the short ones: with events their p90 in line was 76 ms before, and then 154, 118 and 64. In the second column the node also led the catalog.

## The order of the line
The node's 2,388 queries were replayed on one core, with their work made 1.4 and 2 times as long. The median query had 11 ms of it.

| ms | 1.4 times: median; p99 | the lighter half's p99 | 2 times: median; p99 | the lighter half's p99 |
|---|--:|--:|--:|--:|
| oldest first | 23; 575 | 207 | 55; 1,664 | 944 |
| first those that have had under 10 ms | 22; 611 | 77 | 50; 1,909 | 628 |
| **under 25 ms** | 21; 417 | 60 | 34; 2,027 | 85 |
| under 50 ms | 22; 404 | 98 | 41; 2,332 | 181 |
| by arrival plus eight times the time used | 21; 345 | 48 | 45; 1,625 | 855 |

The simulation's tasks take no time on their own clock, so there every query is short, and the order is as it was.

## Wrong guesses, and what is left
- **That the compilers were in a loop.** No place was deoptimised more than ten times in two minutes, and only a thousand classes were generated. A node simply has 37,000 methods to compile.
- **That queries' states were what survived.** Only 8,000 to 26,000 objects did, in about 5 MB. A pause is mostly misses in the processor's cache.
- **That a few places made most of the garbage.** A node allocates about 8 MB for each query, nearly all in tasks' arrays, and the largest place has 9%. So collections are as frequent as before.
- **That a job's fixed cost was in system calls.** Those are 4% of the compute thread. Sparing the timers' wake-ups would by our count save a few percent of a job, and was not built.
- **`SCHED_BATCH` for tasks** needs no right, and cut the network thread's wait from 78% to 61%. Beside the priority it added nothing.
- **Another collector** was not tried. The heap's last defences depend on how the serial and the parallel one behave.
- A node that restarts into a busy cluster never rehearses, and so never touches its heap.
- The old generation still grows by about half a megabyte a second, so each node has a full collection every half hour or so.
