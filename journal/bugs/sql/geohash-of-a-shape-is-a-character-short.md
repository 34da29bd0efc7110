# The geohash of a shape was a character short

Status: fixed

In short: we believed that PostGIS counts only pairs of bits.

2027-01-10. Found by an independent model review of places. PostGIS counts each halving that holds the shape, and so does `Geohash` now. The 70 shapes of our test never straddled the split after an odd length.

**Test.** 3,780 boxes in `postgis.sql`.
