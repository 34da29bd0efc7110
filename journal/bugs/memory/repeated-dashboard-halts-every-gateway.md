# A repeated dashboard halted every gateway

Status: fixed

In short: Kept groups that shared a long text were small as states, and filled the heap as values.

2027-01-10. Found by an independent model review of the limits.

**How it showed.** A grouping with 9,000 groups and three texts of 57 KB was answered twice. From its third run on it halted each node that it was sent to.

**Cause.** A keeper's bound counted a shared text once. The gateway puts kept rows into its plan as values, with a copy of the text for each.

**Fix.** `MergedGroups` gives up when its rows, with every repeat written out, pass the bound. The query then runs as any other. The bounds of a running query (`PendingRows`) boxed up to 8,192 held rows in the same way, and now ask the same question first.

**Test.** `KeptDashboardsTest.groupsThatShareLongTextsHaltNoGateway`.

**Cost.** Such a dashboard is not kept, and such a query shows no bounds.

**Wrong guesses.** That sharing one string among the rows would do. A plan's values are hashed, encoded and made into a batch again, each time written out.
