# Lending slices

Status: current

In short: a cell gets only its partitions' rows of a fresh file, through one of its nodes, and under load nobody asks more widely.

2027-01-10. This replaces the tree of whole files, and reverses [an earlier verdict](one-stream-for-each-table.md#lending-slices-not-built).

## The problem
On 200 one-core machines, at a peak of 60,000 events a second, the three holders of the stream's files went from 2 MB a second to 50 to 130. Each sent 1.4 GB in 25 s. Queries took 17 s, and 267 were cut off.

The cause is read from the code. Every node borrowed every file whole, down a tree. A node whose parent took 200 ms too long asked a holder, 300 ms later the next, and then avoided that parent for ten seconds.
So a late holder turned 12 askers into 200, each asking three times. The node that merges fresh files fetches from the same holders, so the files would also have piled up.

## What is sent
| option | verdict |
|---|---|
| Whole files, with more patience | No collapse, but each node still takes in all of the stream, and again after each merge. |
| Only the blocks that hold a node's partitions | Row numbers stay. But a file of 30,000 rows has 40 for each partition, so a cell needs nearly every block. |
| Each node's own partitions | The fewest bytes, but the holders would answer 200 questions for each file, and a hedge would find nothing. |
| Rows that are not encoded again | No work for the holder, but about three times the bytes. |
| **A small segment for each cell** | A twelfth of the bytes on 200 nodes. A holder encodes each row once more. |

The verdicts are arithmetic.

The objection to slices had been that their rows have other numbers. A slice comes with the place that each run of rows had in the whole file. The worker turns the mask into the slice's numbers, once for each job,
and tells the scanner how many rows were left out, for the hidden columns that name a row. The job, the splits and kept states still name only the whole file.

A slice says which partitions it covers, since two nodes may disagree on placement. A stand-in from another cell simply borrows a second one.

## Who is asked
A cell's last three nodes are its heads. The others ask the first, which asks one holder. Each head asks only those before it, so no two wait for each other.
A further node is asked after 0.4 s, then 0.8, then 1.6, and none twice. So the rest of a cell reaches the holders only when three heads have failed or been silent for 2.8 s, and then for a slice.
A node has at most eight files on their way. That is the only bound on a holder's queue: turning askers away would send them to the next node.

Slices of up to 256 KB stay in memory. A file in the scratch folder cost a node two changes of thread for each column that it first read.

## Figures
In `BorrowingAmongCellsTest`, two cells borrow a file while the holders hear only their heads. The holders must send less than eight times its size, even if each head asks each of them.
On 32 real nodes that shared four busy cores, a join by the key was right after commits, a delete and an update by the key, and a head's pause. Nothing has been timed, and it has not been run on many machines.

## What remains
Each partition's split still opens every fresh file, at some microseconds each, and each node sends one message for each file.
