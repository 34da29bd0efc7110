# A Parquet instant lost its offset in a text column

Status: fixed

In short: it was printed as a local time.

2027-01-10. Found by an independent model review of drivers. From CSV and JSON the offset stayed, so a later cast differed by hours.

**Fix.** `ParquetTimes` prints an instant with its offset for every column that is no date or time.

**Test.** `ParquetFilesTest.anInstantIsOneValueFromEitherFormat`.
