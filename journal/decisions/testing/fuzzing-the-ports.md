# Fuzzing the ports

Status: current

In short: one null that stopped every voter for good, and a Parquet file that never ended.

Jazzer needs the code in its own process, and a decoder alone says little about "nothing saved is harmed". So five whole nodes run inside the fuzzer, and
inputs reach them through real sockets. That is slow, and background threads blur the coverage, but it is how the worst bug was found.

Seeds are made at each start: the internal port's are overheard while the cluster runs queries. A saved corpus of those would go stale with each change to
a message. Only inputs that broke something are kept in the repository, or a unit test where the format may change.

## What it found
| where | what | now |
|---|---|---|
| internal port, after about 90,000 inputs | A proposal whose bytes were null was committed. Applying it threw, on every voter, and again at every replay of the log | `Entry` refuses to be decoded so |
| Parquet, after 1,500 | The reader waited for ever for a batch | `ParquetClaims` holds each column and page header against the file first |
| Parquet | A null pointer for a column with no metadata; a stack trace for an encrypted file | `22P04` and `0A000`, naming the file |
| segments | With right checksums, a code beyond the dictionary failed later, in whatever used the text | checked when the chunk is decoded, on the packed bits |
| CSV | Bad gzip gave Java's exception, with no file name | `22P04` |

The first is the lesson. The rules already caught their own exceptions, because a logged command is replayed for ever. This one was thrown a line before
them. Reading on from there showed its relatives: the codec allows null anywhere, and a command could move saved rows to a node that does not exist, or ask for two billion
partitions. Those are refused now, as is a Raft message that does not parse, which used to restart the voter. Most mutated proposals are skipped as
retries, so commands have a target of their own, which applies each and then saves and restores the catalog.

## Wrong guesses
- I expected the PostgreSQL port to fail first. It gave nothing, though it is also by far the slowest target, since many inputs are whole queries.
- One Parquet input seemed to allocate 2.4 GB. It ran in a 300 MB heap, and was the same input in two runs: Jazzer was rewriting the reader's classes.
  The meter now ignores an input during which classes were loaded. So the limits on what a page may claim come from reading, not from a finding.

[The counts](../../../verify/acceptance/README.md#fuzzing) are from minutes, not days.
