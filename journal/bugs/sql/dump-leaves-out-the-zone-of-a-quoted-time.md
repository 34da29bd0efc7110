# A dump left out the zone in which a quoted time was written

Status: fixed

2027-01-10. Found by [an independent model review](../../reviews/trying-keys-policies-and-places.md).

**How it showed.** A policy `at < '2026-03-01 06:00'` was made in Tokyo's zone, dumped, and restored in another. It showed a row that it had hid. A check refused rows that it had taken. Views and defaults changed likewise.

**Cause.** The zone is stored beside a definition's text, and the catalog showed only the text.

| option | why, or why not |
|---|---|
| Add an offset to whatever looks like a date | Wrong: `'2026-03-01'` may be a text or a date. |
| Have the dump set the zone | pg_dump has no place for that, and each definition has its own. |
| Store the text with offsets | Leaves out all that earlier releases stored. |
| **Bind the text as it is shown** | Chosen. The binder says which constants became moments, and those get their offsets, as in PostgreSQL. |

**Fix.** `PortableTexts`, over `PortableText`. The text is bound against the columns that it names, with no rights and no facts of the catalog, so listing a view that calls `pg_get_viewdef` does not recurse. Texts with nothing like a date are not bound. `system.views` keeps the text as written, and names the zone in a comment.

**What else a definition took from its session.** The search path: names of relations were respelled already, as were quoted names in views, policies and defaults. One in a check went by each writer's path, and is now refused. No other setting changes how a constant is read.

**Test.** `DumpsTest.quotedTimesAreRestoredAsTheSameMomentsInAnyZone`.
