# A crowd of wide upserts got 53200

Status: fixed

In short: Each statement had its own allowance, and nothing bounded their sum.

2027-01-10. Known from [the decision](../../decisions/memory/keyed-rows-in-parts.md) that brought in the allowance.

**How it showed.** 45 open blocks had each upserted 80 rows of 32 KB, through one gateway of 512 MB. So did 40 lone upserts at once, into tables of their own.

**Cause.** Each may box a 43rd of the heap, and a block keeps those rows until it commits.

**Fix.** A gateway's transactions share six allowances (`ResolutionMemory`). One claims at most half of what is left before it resolves, and then keeps only what its rows take. With a small claim it writes in parts, and so holds nothing.

A queue for that room was not built. Its holders may be idle, or wait for keys that a waiter holds.

**Test.** `WideKeyedRowsTest.aCrowdOfWideUpsertsSharesOneGateway`.

**Cost.** In such a crowd, a statement that needs over a 32nd of the allowance may be written before its commit, as a large one is. That is 175 KB on a node of 512 MB.
