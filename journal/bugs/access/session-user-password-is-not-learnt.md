# A password set for `SESSION_USER` was not learnt

Status: fixed

In short: the proxy learnt a new password under every spelling of the user but that one.

2027-01-10. Found by an independent model review of [the change that lets a session learn it](session-cannot-move-after-a-change-of-password.md). The parser gives `SESSION_USER` a name of its own, which is now taken for the login's.

**Test.** `LostGatewayTest.andAfterOneThatNamesTheSessionsUser`.
