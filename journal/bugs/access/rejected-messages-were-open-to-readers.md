# A source's rejected messages were open to every reader

Status: fixed

2027-01-10. Found by an independent model review of Kafka sources.

**How it showed.** A table had been revoked from `reader`, yet any reader could read its source's bad messages, whole, in the table that `REJECTS INTO` had made.

**Cause.** That table got its schema's default grants, as any new one does.

**Fix.** The statement that makes it revokes them, in the same commit. Copying the targets' grants was rejected: a message has members that no column takes, and no policy or column grant can apply to it.

**Test.** `KafkaSourceTest.theRejectsThatItMakesAreItsOwnersAlone`.

**Cost.** Whoever should read the rejects needs a grant. A table that was there already keeps its own.
