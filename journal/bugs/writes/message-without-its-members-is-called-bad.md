# A message without one table's members was called bad

Status: fixed

In short: a rule against wrapped messages was applied to each table by itself.

2027-01-10. An independent model review of sources fed two tables, and messages with no `note` reached neither, so sums were short. The manual says that a missing member gives the default.

**Fix.** The rule is there so that a topic of envelopes does not fill a table with NULLs. `MessageSaver` now applies it once, to all the tables together, and the manual states it.

**Cost.** One more look at each message, which ends at the first member that is used. Not timed.

**Test.** `KafkaSourceTest.aMessageIsBadOnlyIfNoTableTakesAnythingOfIt`.
