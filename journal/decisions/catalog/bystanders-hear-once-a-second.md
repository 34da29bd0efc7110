# Bystanders hear once a second

Status: current

In short: a stream's entries go down the tree in batches, since waking a node costs more than applying them; a node that needs them sooner says so.

2027-01-10

## The problem
On 48 nodes a small commit cost 52 ms of processor, and about 30 of those were on nodes that had no part in it. Each entry woke each node twice: its network thread, and then the thread that applies it.
On a virtual machine a wake-up, with its cold caches, costs 0.1 to 0.2 ms. The least that a bystander could pay is nothing, since every query begins with a read that brings its gateway what it lacks.

## Options
| option | verdict |
|---|---|
| Send such entries to nobody | The node's next query would apply thousands, or need a whole image. Upkeep would never see its files. |
| Send the changed state, and not the commands | A second format for all that the rules do, and the hash of the history could not be checked. Not built. |
| Batch all entries | A relay finds pages of segments by their digests, and would miss them for a second after each load, deal or delete. Grants and locks would spread late too. |
| **Batch only the routine ones** | Uploads, and commits and merges of fresh segments. Queries spell fresh segments out anyway. |

The first routine entry after a quiet second goes at once, and so do 24 together, which bounds what a query's read must apply. Only the roots keep the beat, or each level would add a second.

Four kinds of node want each entry: one with subscriptions, the one whose turn it is to merge fresh segments, a dashboard's keeper, and a far node that waits for its own entry. Each tells its parent once a second, which passes that up.

Gossip would have undone it all: a ping from a node that is ahead made the receiver fetch the difference, four times a second. It is now ignored while the parent's pushes keep coming.

## Applying an entry
- Each state listed the voters again, and each check of the budget looked for the smallest heap. That was some twenty walks over all members for one entry. States now share that (`MemberList`).
- The members of a shared commit nearly always have the same premises, and each was checked anew: a sixth of the time.

## Figures
Forty-eight nodes of 512 MB on 32 cores (AMD EPYC), with 50 commits a second of 400 rows from four connections, after 20 s of warming. Three runs each, in turn, of which one after the change gave a profile in place of these figures.
The idle cluster's cost and the compilers are taken off. This change and [one round for a commit](one-round-for-a-commit.md) were timed together, but they touch different threads.

| processor ms for a commit | before | after |
|---|--:|--:|
| in all | 52, 48, 54 | 32, 26 |
| bystanders, applying entries | 16.7, 17.4, 18.4 | 9.0, 9.2 |
| all network threads | 10.4, 10.1, 11.1 | 5.3, 2.8 |
| Ratis's own threads and the log's | 7.0, 7.6, 7.8 | 4.7, 4.4 |
| voters, applying what readers hand them, and fetching | 1.7, 1.8, 1.9 | 2.1, 1.9 |
| the gateway's `COPY`; the stream | 2.7; 1.2 | 2.6; 1.2 |
| times that a thread was given a core | 294, 260, 285 | 96, 168 |

## What stands in the way
The target is 16. A bystander still pays 0.2 ms a commit, or about 0.6 an entry. The rules had run only some 400 times by then, so most of that is code that the compiler has hardly seen.
On 200 machines, applying entries took 0.9% of a core before this change. So what is left here is small beside [lending](../writes/lending-slices.md).

Deletes are not routine, and every node still applies an upsert's masks: 8 to 10 ms for 4,000 rows in 800 partitions. A third of that splices the sets, and a fifth each unpacks and packs the pages.
Putting it off gains nothing by itself, since an entry's verdict needs the masks, the budget needs the pages' sizes, and upkeep looks at all pages twice a second. It needs a mask in two parts, a settled one and a short recent one, which changes the stored format.
