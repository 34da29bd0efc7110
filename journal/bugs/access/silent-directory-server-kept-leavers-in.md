# A directory server that said nothing kept leavers in

Status: fixed

2027-01-10. Found by an independent model review.

**How it showed.** The first of two `ldaps://` servers took connections and never answered. The second was never tried. A person who had been deleted there still read tables after 48 seconds, with `leave_within` at 10.

**Cause.** The library's timeouts cover connecting and each request, but not the handshake that its check of the host's name waits for.

**Fix.** The socket is closed five seconds after connecting began. The server that last answered is tried first, so a silent one costs each node that wait once.

**Test.** `CompanyLoginsTest.aServerThatTakesConnectionsAndSaysNothingIsPassedOver`.
