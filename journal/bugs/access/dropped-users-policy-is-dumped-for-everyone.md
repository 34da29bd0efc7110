# A dropped user's policy was dumped for everyone

Status: fixed

In short: an unknown id was listed as OID zero, which means PUBLIC.

2027-01-10. Found by independent model reviews of rights and of upkeep.

**How it showed.** After `DROP TABLE`, `DROP USER` and `UNDROP`, a restore showed everyone her rows.

**Cause.** A dropped table's policies hold up no `DROP USER`, and the listing had no word for nobody.

**Fix.** Lists of roles and of grants leave out ids that are nobody's, and a dump leaves out a policy for nobody. The catalog's rules stay, so this also mends what earlier releases stored.

**Test.** `RestoredDefinitionsTest`.

**Cost.** None.
