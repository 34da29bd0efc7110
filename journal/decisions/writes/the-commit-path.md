# The commit path

Status: current

In short: leases, shared entries, slow replicas, rows that need no query, and room for load ids.

2027-01-08. [One stream for each table](one-stream-for-each-table.md) has replaced the shared entries.

## The problem
With [one file for a commit](fresh-segments.md), a single-row `INSERT` still took two entries in the log, five reads from the voters and a whole query: 49 a second, and 1,180 rows a second in a driver's batch.
A stopped replica held a commit for a second. The catalog had room for ten writes a second under load ids, and a working day needs 50.

## Each change alone
Six clusters of five nodes ran side by side, on five cores each and one disk, after 20 s of warming. Each had one or two changes turned off. One run. The compiler was still at work, and takes a quarter of the time.

| | with all | without |
|---|--:|---|
| one client's single-row commits a second | 76 | 53 without leases |
| sixteen such clients on one gateway | 305 | 186 without leases; 239 without shared entries |
| rows a second in batches of 250 | 11,000 | 1,170 if each is a query; 2,550 with a snapshot for each; 8,900 with the general binder |
| worst commit, with a holder stopped for 95 ms of every 100; stopped for good | 40 ms; 45 ms | 508 ms; 1,032 ms without stand-ins. With all nodes healthy it was 22 ms. |
| `COPY`, MB a second of the gateway's processor | 39 | 36 without the search for few texts |

Alone on eight cores, one cluster took 105 single commits and 11,900 batched rows a second. The targets were 200, 20,000 and 60 MB, so all three are missed. A commit costs five nodes over 30 ms of processor while
its code is cold, and about two fifths of that is in Ratis.

## Leases
A commit's segments are named by an upload, which had to be begun in the log first.

| option | |
|---|---|
| A pool of uploads, begun ahead | It hides the wait, but leaves two entries for each commit. |
| Each commit begins the next upload | One entry, but an upload's id is its version, so commits could not share an entry. |
| **An upload that commits do not end** | Any number use it, and it is aborted after three seconds. |

The first draft gave a lease to every transaction. The files of a failed load would then have stayed for as long as any idle block shared its lease. So only a transaction that is already committing gets one.

## Shared entries
Commits that gather on a gateway while one is on its way go as one `Together`. Each is judged alone, and one that is refused leaves nothing behind. A group cannot be cancelled, since it is several clients', so
nobody waits for one for more than 25 ms, and none is formed while the catalog does not answer. Grouping at the leader would also join different gateways' commits, but entries are retried and remembered by id, and
that would all have had to change.

## A slow replica
Sending every file to four nodes and taking the first three costs a third more writing all day. A stand-in after 25 ms costs that only when a node is late. Ordinary writes keep their second of patience, and are not told:
a stand-in puts their partition in two places, which costs its joins their locality.

## Rows that need no query
Three steps: rows that binding has worked out go straight to the transaction; bare parameters are bound without scopes; and within 5 ms of its transaction's last snapshot, such a statement uses the node's own copy of
the catalog. It reads no rows, the commit checks the table and the rights again, and any error makes it start over with a true snapshot.

## Load ids
An id took 32 bytes, and counted as 128 because a snapshot copied it three times. Fifty a second for eight days is 35 million.

| option | |
|---|---|
| Files on disk | The right end state. But every node applies the log, so each needs them all, in snapshots and in catching up too. |
| 64 bits of key | One false `23505` in 15,000 weeks at this rate, and `load` takes that for success. |
| **80 bits of key and 48 of checksum, in arrays that a snapshot does not copy** | 16 bytes, counted as 24. A false match once in a billion weeks. One user has room for 57 a second on nodes of 4 GB. |

Packs of 4,096 would have been 8,400 searches for each commit, on every node. They are joined up to 32,768, and searched by interpolation. Logs from before revision 6 keep the old packs and weights, and so their verdicts.
A full week is 550 MB in each snapshot of the catalog, during which a voter applies nothing. That has not been measured.

## Open blocks
The earlier entry feared that repairing a block's files would change the rules for deletion. It does not: the copies are made under the block's own upload, which already protects them. And the upload already records
each node that restarts, is gone or finds damage. So the gateway looks at that once a beat, and does for those nodes' files what the commit would do. Files that only an old snapshot needs have no such upload, and are still not repaired.

## Bulk loads
A fifth of the gateway's time went to hashing texts, and almost all of that to cache misses. The parser gives each row an entry of its own, so a status with three values had a dictionary of 131,000, into which each
partition's rows pointed at random. A window's texts are now searched in order, once, until 1,024 differ.

## Not done
Ratis logs a second entry for each commit, with the index that is committed. Turning that off might halve its work, but a restarted voter uses the index to notice a fork. It is [now logged less often](../catalog/one-round-for-a-commit.md).
