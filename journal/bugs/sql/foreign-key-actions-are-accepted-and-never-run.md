# Foreign keys' actions were accepted and never run

Status: fixed

In short: ON DELETE CASCADE deleted nothing. It is now refused, unless the key says NOT ENFORCED.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** An erased customer's invoices stayed.

**Cause.** A key that is only declared changes no answer of a correct program. An action does.

**Fix.** The grammar refuses it. A stored one is not rewritten, but is listed and dumped with `NOT ENFORCED`, so a new dump restores.

**Cost.** A common form is refused, and an older dump needs the words added. PostgreSQL reads them from release 18.

**Test.** `DefinitionRacesTest.aForeignKeysActionIsRefusedUnlessItIsNotEnforced`, and `DumpsTest`.
