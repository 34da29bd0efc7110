# A regclass constant in a view is looked up again

2027-01-09. Open. Found by a model, in the search for twins of [the hidden table](upgrade-hides-a-table-behind-the-catalog.md).

**How it shows.** A view filters `pg_attribute` by `'t'::regclass`. After `t` is renamed and another made, it lists the new table's columns. PostgreSQL stores the OID, and lists the old one's.

**Cause.** The cast is a call of a catalog function, which goes by the reader's search path. Only names in `FROM` become a `ViewSource`.

**A cure, not yet tried.** Have `CatalogCalls.cast` note a constant's relation as a source, and look there inside a view. Defaults, `regrole` and `regnamespace` would need a stored id too.

**Test.** `OldNamesTest.aRegclassConstantInAViewKeepsItsTable`, which is expected to fail.
