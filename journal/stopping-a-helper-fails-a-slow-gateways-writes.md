# Stopping a helper failed a slow gateway's writes

2027-01-09

**How it showed.** An independent model review of clients sent `SIGTERM` to a healthy node while another was slow. The slow node's clients got `40003`.

**Cause.** A stopping node waited only for its own connections.

**Fix.** It also waits for the reads and writes that it runs for others. It then stays until two seconds after its last dealings with a slow gateway, which must take the verdicts and hear that it is to send no more.

**Test.** `SlowGatewayTest.noWriteFailsWhenItsHelperIsStoppedGracefully`.

**Cost.** Beside a slow node, a stop takes two seconds more, and up to its whole minute if a relayed cursor is left unread. A gateway that is frozen for those two seconds can still give `40003` for a `COPY` under a load id.
