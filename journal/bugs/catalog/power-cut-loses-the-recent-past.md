# A power cut lost the recent past

Status: fixed

In short: the record of past versions was not synced, and a start threw away the log's entries that could have mended it.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** After a power cut, `AS OF` gave `72000` for times that were seconds before the last commit.

**Cause.** The files in `catalog/past` were not synced, since "every voter has them". A single process has one voter, and a power cut can take all five. A start replays the log into a private copy, and only the result was adopted, so the archive found a gap and began a new file.

**Fix.** The replayed entries are adopted too, and the archive carries on from where its file ends. That needs the file to reach the voter's snapshot, so it is synced before each snapshot. It is also synced when it begins, and every half second, since a copy keeps only 10,000 entries.

**Not chosen.** A sync after each entry. It doubles a voter's syncs, and still leaves a gap, since a commit is confirmed before it is recorded.

**Cost.** At most two more syncs a second on each voter, off the path of a commit, and only while the past is kept. Not timed.

**Test.** `PastAfterACrashTest`.
