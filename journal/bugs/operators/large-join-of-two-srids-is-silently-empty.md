# A large join of two SRIDs was silently empty

Status: fixed

In short: the index ruled out pairs on which the condition would have failed.

2027-01-10. An independent model review of queries joined pings in degrees to zones in metres. With 20 zones it got `22023`, and with 200 a final count of 0.

**Cause.** `PlaceBound` compared bare coordinates. An empty place beside a negative distance was ruled out in the same way.

**Fix.** The index can only intersect ranges, and so cannot say "or the SRIDs differ". Both inputs now share the first SRID that either shows. A row with another one matches anything, as does one with a negative distance. Of two places that differ, at least one is such a row.

**Cost.** In a join that mixes SRIDs and guards its condition, rows of all but one SRID are tried against every row of their key. Not timed.

**Test.** Three joins in `postgis.sql`, with the odd SRID in every row, in one probe, and in one kept row.
