# CSV with a value of over 16 MB cannot be loaded

2027-01-05

**Still open.**

**How it shows.** A row of up to 65 MB can be exported as CSV, but `COPY FROM` and `load` refuse a line of over 16 MB with `53200`. Nothing is saved.

**Cause.** `RecordReader` holds a line whole, under a grant of `CopyMemory` that is of one size. A longer line needs a larger grant, and a COPY that waited for one while it held another could deadlock.
No fix has been tried.

**Test.** `LongRecordTest`, which is expected to fail. Parquet takes longer rows.
