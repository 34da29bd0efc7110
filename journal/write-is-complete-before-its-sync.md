# A write was called complete before it was saved

2027-01-05

**How it showed.** A client sent an `INSERT` in the extended protocol, flushed, and waited before its Sync. It got `CommandComplete`, hung up, and the row was not there.
So it was for a write that another statement followed in the same query string, or before the same Sync: a later error undid it.

**Cause.** Statements that are sent together are one transaction, as in PostgreSQL, and each was answered as it ran.

**Fix.** Outside a block, a write's `CommandComplete` waits in `HeldReplies` until the transaction commits, or a `BEGIN` makes it a block. Later replies wait behind it, in memory
and then on disk (`Spool`). After an error or a `ROLLBACK` they are sent without it. The extended protocol gets `EmptyQueryResponse` in its place, so drivers still blame the right statement.

Some clients go no further until they hear something:
- One that sends a Flush and nothing more has its writes so far committed. Its portals stay open. JDBC has no Flush, and psycopg's `executemany` sends none before its last row.
  psycopg sends one when a result is fetched inside a pipeline. If a later statement fails, a warning says that the earlier writes stay saved.
- A load id is spent by such a commit, so a further write before the Sync gets `55000` unless it has another.
- A `COPY` asks for its data ahead of the tags that wait. psql takes that for a fault if one of them is an earlier `COPY`'s, so for psql that earlier one is committed first.

**Test.** `CompleteMeansSavedTest`. `BlocksAsInPostgresTest` expects PostgreSQL's replies, less the tags of writes that were undone outside a block.

**Cost.** The rows of a query that follows a write in the same string or Sync leave only after the commit, and beyond 1 MB they need the gateway's disk. In a block they stream as before.
Statements around a Flush that is waited for are no longer all or nothing, nor are two `COPY`s in one string from psql. No reply can both come at once and mean saved without that.
