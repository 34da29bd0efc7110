# The proxy used up a user's connection limit

Status: fixed

In short: its watch on each node counted as a session.

2027-01-10. An independent model review gave a user `CONNECTION LIMIT 3`. Behind the proxy, her fourth session in a row got `53300`, with none open.

**Cause.** `NodePulses` logs in as the user on each node, and stays for five minutes.

**Fix.** It says at its start that it is a pulse. The node then takes nothing but Sync from it, and `Backends` neither counts nor refuses it. It is still listed, ends with its user, and takes from the user's share of that node's connections.

**Tests.** `PoliciesOnAClusterTest.aClientsWatchOnANodeIsNoSession` and `LostGatewayTest.aPulseRunsNothing`.
