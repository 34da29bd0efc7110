# Keys that fail, and nested correlations, can be slow

Status: open

2027-01-10

These are what remains after [errors as hidden values](../../decisions/planner/errors-as-hidden-values.md). Each has a test that is expected to fail.

- A full join whose only equality can fail tries all pairs once a key has failed: `aFullJoinIsHashedThoughAKeyHasFailed`.
- A subquery that is correlated by more than equalities copies the outer plan, so nested ones multiply: `nestedCorrelatedSubqueriesDoNotMultiplyTheirPlans`.
- Each unasked row that fails costs some microseconds: `millionsOfUnaskedRowsThatFailAreSkippedQuickly`.
