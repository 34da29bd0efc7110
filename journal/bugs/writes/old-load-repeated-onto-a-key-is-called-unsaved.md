# An old load that was repeated onto a key was called unsaved

Status: fixed

In short: the gateway did not know earlier releases' load ids for repeats.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** A load that 0171020f had saved got `23000`, "Nothing was saved", once its table had a key.

**Cause.** `CatalogState.isLoadIdTaken` left out the ids that earlier releases keep with tables.

**Fix.** It has those of 0171020f. The ids of 63e37806 and before are dear to look for, so they are looked for when a duplicate is found.

**Test.** None of its own for the oldest ids, which only a folder of that release has.

**Cost.** None.
