# A passed write has no address in the audit trail

Status: fixed

In short: the gateway now tells its helper the client's address.

2027-01-10. An independent model review of slow nodes compared `system.audit` after the same writes through a healthy node and a slow one. The slow one's rows had no address. No release had this.

**Cause.** The helper that [runs the write](../../decisions/coordination/a-slow-gateways-writes.md) records it, and `StartSession` named only the user.

**Fix.** The message carries the address.

**Left as it is.** A try that the gateway gives up, as of a `COPY` that another statement follows, has a row of its own with `57014`, beside that of the try that was saved. It may have read tables, and if the gateway is lost it is the only record. The manual says so.

**Test.** `PassedStatementTest.theHelperLearnsTheClientsAddressForTheAuditTrail`.
