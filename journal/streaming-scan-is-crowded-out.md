# A scan that had sent rows was failed by other queries

2027-01-05

## How it showed
Twelve scans and twelve broadcast joins ran through one gateway of 512 MB, and some scans got 53200.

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
