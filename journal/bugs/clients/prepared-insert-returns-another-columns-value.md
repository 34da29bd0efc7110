# A prepared INSERT returned another column's value

Status: fixed

In short: only an `UPDATE` or a `DELETE` compared its columns with those that were described.

2027-01-10. Found by an independent model review of drivers.

**How it showed.** After `ALTER TABLE`, JDBC's generated key was the value of another column.

**Cause.** The comparison was made by the protocol, for one kind of statement, with a binding of its own.

**Fix.** `ReturnedRows` cannot be made without asking the client, so every binding that runs is compared, before anything is written.

**Test.** `WriteDoorTest.aWriteNeverReturnsOtherColumnsThanItsClientWasTold`.

**Cost.** None. An `UPDATE` is bound once less.
