# A scan that had sent rows was failed by other queries

2027-01-05

## How it showed
The documents admitted it, and an independent review of 82c65289 reproduced it. Twelve scans and twelve broadcast joins ran through one gateway of 512 MB, and some scans got 53200.

## Cause
The gateway reserved memory for a piece only after the ledger had counted it. If that failed, the query had to start over, which a scan that has sent rows cannot.

## Fix
Both schedulers ask for room before the ledger sees a piece, and one that is turned away is made again. However full the pool is, pieces may take a sixteenth of it, so they always move. A piece that has been counted is kept, and a large one that is being fetched waits for room.
[Broadcasts](broadcast-joins-deadlock-on-memory.md) also leave more of the pool free.

## Test
`FullNodesTest.aScanThatHasSentRowsOutlastsAFullGateway`, with and without relays.

## Cost
Pieces that are turned away are made twice.

## What failed
At first every query could overdraw the pool by one piece. With 24 of them, the heap of a real node filled.

## Later: the same crowd filled the heap
After state was made to spill sooner on a crowded heap, the same 24 queries failed again, and once the gateway halted. Heap dumps showed why.

- Broadcasts had reserved more than half of the pool, so lowering its mark to half left nothing for rows. Every piece was cut to runs of one batch.
- Such a run kept its table's whole dictionary alive, and was charged for a tenth of it. Runs that counted as 12 MB held 59.
- A session that was stopped for the full heap was stopped again while it closed its query, in encoding the message that deletes a borrowed file. That query never ended, and kept 17 MB of rows.
- What was on its way to lenders of disk took another 20 MB.

Now only the room that reservations leave is halved, and a run keeps just the texts that it uses. Short messages and the closing of a budget are never stopped. Writes to lenders are awaited beyond a thirty-second of the heap,
and while the pool is over half full, a piece that its worker still holds gets no further copy.

Tests: `MemoryPoolTest.aCrowdedHeapLeavesStateSomeRoomBesideLargeReservations`, `LargeRunsTest.aFewRowsOfALargeDictionaryAreChargedForAllThatTheyKeepAlive` and `HeapTest.workThatWasStoppedForAFullHeapCanStillCleanUp`.
The two bounds on lenders have no test of their own. The cost is a copy of a small run's texts, and that a busy gateway which loses both its own copy of a piece and the worker starts over, or gets 58000.

## Still open
2027-01-06. In a run of all the cases at 08cce9c7, on a very busy machine, 7 of those 24 queries got 53200 for a full heap. The nodes' logs were not kept, and the cause is not known, nor whether a recent fix brought it back.
The case held at 364a70c0 and at d8173419, once each, which clears nothing. No fix has been tried, and no test shows it.
