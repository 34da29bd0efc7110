# A session could not move after a change of password

Status: fixed

In short: it now learns a password that it sets itself. One that it has never seen still ends it with its node, as it must.

2027-01-09, and 2027-01-10 for the fix.

**How it showed.** An independent model review of clients changed a password through the proxy, and killed the idle session's node. The session got `08006`.

**Cause.** A move is a new login, with the password that the session began with.

**Fix.** When a reply has the tag `ALTER ROLE`, the client reads its request for a password of its own user (`OwnPasswords`). It cannot see whether a block kept the change. So a move tries the last three of those, newest first, and then the old one.

**What no fix can do.** A password that another connection sets, or that psql's `\password` sends already hashed, is unknown to the client. Only a token that outlives a password could move that session, and whoever stole the old password could then open connections after the change.
Such a session is told that its login was refused, and the manual says so.

**Cost.** After a change that was rolled back, a move begins with a refused login, which is logged.

**Tests.** `LostGatewayTest.aSessionMovesAfterAChangeOfItsPassword`, which was expected to fail, `andAfterOneThatWasRolledBack` and `aSessionWhosePasswordAnotherHasChangedIsToldWhyItCannotMove`.
