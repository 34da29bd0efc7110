# A silent store outlasts the deadline

2027-01-09. Found by a model, as the twin of a silent REST catalog.

**How it shows.** A statement that lists a foreign table waits through nine attempts of 20 s.

**Cause.** `tideline.partition_deadline` does not reach the gateway's listing.

**Still open.** A deadline on the whole listing would refuse large folders. It needs one for each request, which was not built.

**Test.** `OtherWritersTest.soIsASilentStore` is expected to fail.
