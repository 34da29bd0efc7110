# `ALTER CONNECTION` undid another's change

Status: fixed

In short: the twin of a bug in `ALTER LOCATION`.

2027-01-10. An independent model review of sources changed one option in a block while another admin limited the topics. Both committed, and the limit was gone.

**Fix.** The command carries what its statement found, and gets `40001` if that has changed. Sending only the named options would save a combination that nobody had checked.

**Test.** `KafkaSourceTest.aBlockDoesNotPutAConnectionsOldOptionsBack`.
