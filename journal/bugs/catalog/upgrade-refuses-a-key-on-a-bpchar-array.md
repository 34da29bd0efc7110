# An upgrade refused a key on an array of `BPCHAR`

Status: fixed

In short: a type's comparison changed, a catalog rule asked the type, and so replay undid a table.

2027-01-10. Found by an independent model review of stored data. Only folders of 2751fc384 can have it, since b35764360 has no `BPCHAR`.

**How it showed.** After `CREATE TABLE a (v bpchar[] UNIQUE)`, the next build did not start on the folder. If the entry was later than the node's bookmark, it started without the table and its rows.

**Cause.** A `BPCHAR` came to hold its last spaces, and so was no longer its own key. `IndexRules` got an exception for it, but not for its arrays.

**Fix.** The rule looks at the element. As for a scalar, a keyed array refuses a value that ends in a space. Adding such a key to a table that has rows gets `0A000`, from the gateway and not the catalog.

**Test.** `ConstantsTest.norDoesOneOnAnArrayOfThem`.

**Left.** This and [its twin](upgrade-undoes-alters-beside-a-varchar.md) show that a replay which differs is noticed only up to the bookmark, about two seconds before a stop.
