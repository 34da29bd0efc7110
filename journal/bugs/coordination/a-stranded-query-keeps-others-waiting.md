# A query that waited for a lost partition kept other heavy queries waiting

Status: fixed

2027-01-05

## How it showed
Found by an independent review of 82c65289. Four heavy recursions over frozen partitions got their rows, and their errors, one deadline after another.

## Cause
A query kept its place in the line for memory while it did nothing but wait.

## Fix
A query says when all that it has left is out of reach, and meanwhile nobody waits for its memory. It kept its seat, until [that held only for its own gateway](../../decisions/coordination/one-account-of-health.md#seats-need-no-verdict).

## Test
`LostSegmentTest.aQuerySaysWhileItOnlyWaitsForAPartition` and `SlotTest.norDoesOneThatWaitsForALostPartition`.

## Cost
When the partition comes back, those queries go on side by side, and may spill.
