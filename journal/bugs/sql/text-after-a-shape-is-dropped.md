# Text after a shape was dropped

Status: fixed

In short: with one bracket misplaced, a polygon was saved without its hole.

2027-01-10. Found by an independent model review of places. The library's reader stops after one shape, and our check looked only at the text's last character.

**Fix.** `Geometries.isOneShape` wants a name, and then `EMPTY` or a bracket that closes at the very end. WKB and GeoJSON already refused what was left over.

**Test.** Six texts in `postgis.sql`, and one with odd spaces that must pass.
