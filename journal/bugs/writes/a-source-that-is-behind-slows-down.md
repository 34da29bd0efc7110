# A source that is behind slows down

Status: fixed

In short: once a commit took over 500 ms, each commit saved one poll of one partition, however large the backlog.

2027-01-10. In an independent model's long drill, with seed 551021 on saturated cores, one partition saved nothing for 115 s while its reader's other partition went on. Nothing was lost or doubled.

The half second between commits counted from the start of the last one. After a slow commit the next was due at once, with the 2,000 messages of one poll. Kafka's client drains one partition's fetch before the next, so the others starved.

It now counts from the commit's end. That adds a commit's own time to the wait before an event is visible. Saving at once when a poll is not full would avoid that, but polls also run short between fetches, so it was not tried.

| a backlog of 120,000, with the table locked for 0.7 s at a time | messages in each commit |
|---|---|
| before | 2,000, eleven times, all of partition 0 |
| after | 2,000, 60,000 and 58,000 |

No quick test has it, since that would depend on speed. `DrillTest.aSourceAndUpsertsAreExactThroughEveryFault` reports such a stall.
