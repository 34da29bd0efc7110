# Results by column

Status: current

In short: values are encoded a column at a time, and whole batches on other cores while the session sends. The workers do not encode.

2027-01-10. This replaces the encoder of [Thirty cores](../operators/thirty-cores.md), which cut each batch among the cores and waited for all the parts.

## The problem
Ten million rows took these ms of processor time, on one node of four cores of an overloaded Xeon, whose speed drifted by a third. Each is one run.

| | before | by column, on one thread |
|---|--:|--:|
| three integers | 2,189 | 1,546 |
| five mixed columns | 4,069 | 2,095 |
| those in a binary `COPY`, which ADBC uses | 3,249 | 2,152 |
| a binary `COPY` with a decimal | 4,297 | 2,109 |
| five mixed columns in CSV | 7,211 | 3,494 |

Each value cost a call on an unknown class of vector, and two switches on its type. `COPY` had its own loops, on one thread, with an array for each value and line, and a `BigInteger` for each decimal.
A quarter of the mixed result was the gateway copying its own workers' texts, on the query's one thread, and hashing the first thousand of every batch.

The limit is the socket: writing takes about 25 ns for a row of 31 bytes here.

## The options
| option | |
|---|---|
| **A loop for each column** (`EncodedColumns`), for `DataRow` and all forms of `COPY` | Kept. Texts stay in their dictionaries. Values of any length, such as arrays, are still written one at a time, so that a row holds one copy. |
| That, and no other threads | Tried first, since it is simpler. Three integers took 1,444 ms, against 1,196 with the old encoder on four cores. |
| **Whole batches on other cores,** while the session sends earlier ones | Kept: 644 ms, with a client that only counts bytes. The session drains them before it waits, so no row is held back. A node has two parts for each core, which bounds what stalled clients keep. |
| Encoding on the workers | Not built. Messages take three to five times the bytes of columns on the network, and a limit, a cursor or a moved read would have to cut them. |

Workers on the gateway now trim their own texts, and copy them without hashing if a sample of 128 rows hardly repeats.

## Together
Millions of rows a second, for 20 million rows of five columns on five nodes of six cores of an idle EPYC, alternately, three times each. `bench results`, and ADBC 0.11 from Python.

| | b35764360 | 1caaffe2b |
|---|--:|--:|
| JDBC, 100,000 rows at a time | 3.7, 3.5, 3.6 | 4.3, 4.1, 4.0 |
| ADBC, into Arrow | cut off, 2.7, 2.8 | 4.7, 4.7, 4.4 |
| binary `COPY`, thrown away | 2.8, 2.8, 2.9 | 11.4, 13.4, 11.2 |
| `COPY` in CSV | not done within 22 s, with the other two | 11.5, 10.5, 11.2 |

The target of three times the rate is **missed** for both drivers. ADBC takes the binary `COPY`, which now comes over twice as fast as ADBC reads it, so the driver is probably the limit. We did not profile either driver.

## A wrong guess
That our test client measured the server. It took a lock for each field that it read, and showed 1,138 ms where the server needed 644. The earlier finding that several cores gain nothing may have had the same cause.
