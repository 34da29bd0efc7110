# An upgrade breaks a bare name and a withdrawn default

2027-01-09. Found by an independent model review of fixes to upgrades.

**How they show.** A default of 55de217c such as `coalesce(NULL::int2[], '5 6'::int2vector)` gets `0A000`. `'x'::regclass` gets `42P01` if it meant a table in a schema that is closed to the view's owner, and no `FROM` names that schema.

**Causes.** Defaults do not keep withdrawn forms, as views do. The guess at the maker's search path leaves closed schemas out.

**Still open.** No fix was tried, and neither has a test.
