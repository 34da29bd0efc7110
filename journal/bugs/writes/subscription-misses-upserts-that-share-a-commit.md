# A subscription missed upserts that shared a commit

Status: fixed

In short: a group of transactions wrote only each key's last version.

2027-01-10. Found by an independent model review of drivers.

**How it showed.** Six clients upserted one key. `SUBSCRIBE ... FROM NOW` never sent 100 of 150 acknowledged rows.

**Cause.** `InsertGroups` resolved its members as one transaction.

**Fix.** [The group now writes each member's rows](../../decisions/writes/upserts-of-one-key-share-a-commit.md). The rest of this entry is about the first fix. A transaction joins the first waiting group that has none of its keys. If one member may still have replaced another's row, by way of a second key, each commits alone.

**Test.** `WriteDoorTest.aSubscriptionHearsEveryUpsertOfOneRow`.

**Cost.** Transactions that upsert one key take a commit each: 16 clients of one key made 68 a second, down from 444, on five nodes that shared four busy cores, in one run. With a key each they made 458, against 478. Those of other keys go on sharing, and overtake them.

**Wrong guess.** Listing the replaced versions among the commit's insertions would keep the sharing. But a file that its own commit strikes off is listed in no snapshot, so nothing would keep it for a subscription that is behind.
