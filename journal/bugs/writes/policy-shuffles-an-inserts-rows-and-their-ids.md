# A policy shuffled an INSERT's rows and their ids

Status: fixed

In short: nothing kept the order of a write's rows across a join or a union.

2027-01-10. Found by an independent model review of rights.

**How it showed.** Under a policy with a subquery, SQLAlchemy saved six of eight parcels under the wrong shipment. `DO NOTHING` kept a later duplicate.

**Cause.** The policy's test is a join. A row of `VALUES` that is not constant was moved to the end too, with no policy at all.

**Fix.** An `INSERT` that draws identities, settles conflicts or returns rows numbers its `VALUES`. `Ordering.forWrite` sorts by that, or by any order that its query has, if a join or a union may have scattered the rows.

**Test.** `WriteDoorTest.rowsKeepTheirOrderWhateverIsJoinedToThem`, and `RandomWritesTest`.

**Cost.** A sort for those statements. Plain loads have none.
