# Shapes on one meridian touched, though far apart

Status: fixed

In short: four signs of rounding noise looked like a crossing.

2027-01-10. An independent model review of queries found two boxes 28 km apart at a distance of 0, in 10 of 16,380 pairs on a grid of whole degrees.

**Cause.** `SphereShape.cross` compared the signs of four determinants. For two edges on one great circle all four are rounding noise. Our fuzzer drew shapes on a grid of 2^20 steps a degree, so no two edges were ever aligned.

**Fix.** `Direction.sideOf` gives no side when the determinant is within its error bound. Arcs that might cross within that bound have an end as near to the other arc, and the distances from the ends find those.

**Not chosen.** S2's exact predicates were not tried. They answer for the rounded unit vectors, which are no longer on the meridian, so a tolerance would still be needed, and they would bring a library for one determinant.

**Test.** Three grids in `postgis.sql`, which `PlacesTest` compares with PostGIS. Two failed before.
