# Where two parts of a multipolygon overlap, a point was outside

Status: fixed

In short: the library counts crossings over all rings together.

2027-01-10. An independent model review of places found that joins lost a ping that lay in two parts of one fence. Such a fence is not valid, but both PostGIS and Tideline save it.

**Fix.** `PartsLocator` asks each part, through a tree of their boxes. Lines and polygons that lay wholly in the overlap had the same fault, in `ST_Intersects`, `ST_Distance` and `ST_Covers`.

**Not chosen.** Repairing the shape by a union would make the edge that two parts share an inner line, where PostGIS calls it a boundary.

**Test.** Two lines of `postgis.sql`. `ST_Covers` of a line in the overlap has none, since PostGIS gives no defined answer there.
