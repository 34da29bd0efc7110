# `FROM NOW` sent a converted table again

Status: fixed

In short: a change of type stores every row anew, and a subscription took those for inserts.

2027-01-10. Found by an independent model review of subscriptions. b35764360 has it too.

**How it showed.** After `ALTER v TYPE text`, a subscription that did not read `v` sent all 1,000 old rows, so every past alert fired again.

**Fix.** It ends with `55000`, as one that read the column always did. Skipping the commit was the other choice, but the same transaction may insert real rows, and nothing tells the two kinds apart. A widening rewrites nothing, and ends nothing.

**Test.** `SubscribeTest.rowsThatAConversionStoresAgainAreNotNew`.
