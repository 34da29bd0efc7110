# A restored view read its times in another zone

Status: fixed

In short: the zone was stored beside the text.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** A view made in Tokyo counted other rows after a restore.

**Cause.** A dump has only the text.

**Fix.** [Quoted times are dumped with their offsets](../sql/dump-leaves-out-the-zone-of-a-quoted-time.md).

**Test.** `DumpsTest.quotedTimesAreRestoredAsTheSameMomentsInAnyZone`.

**Cost.** None.
