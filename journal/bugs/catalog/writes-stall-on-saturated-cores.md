# Writes stall under faults on saturated cores

Status: open

2027-01-10

**How it showed.** An independent model's drill of 0c7b9ef61 broke `AVAILABLE` three times. Seven nodes and their clients shared four cores, and one node was cut off just after a restart of all. No write that began in those 12 s ended in them, and a source saved nothing for 35 s. Nothing was lost or wrong.

    TIDELINE_JAVA_OPTIONS=-XX:TieredStopAtLevel=1 ./tideline drill --seed 551021 --seconds 60 --teams 2 --memory 768m --faults crash,torn_writes,cut_links,lost_packets,hiccups

Impaired leaders handed the lead away six times in 28 s, and stood again each time. [A note that spoiled hand-overs](a-note-spoils-the-hand-over.md) fits that, and was mended afterwards.

**That was not the whole cause.** The same drill of 7247fcbcd, with another benchmark on the machine's other cores, had only two hand-overs. It still broke `AVAILABLE` nine times: reading or writing stopped throughout 12 s of hiccups of two nodes, and a source's partition stood still for too long. It kept every other promise.
To tell starvation from a fault of ours, the same seed then ran once on 32 idle cores, and had no violation. That does not close it: a node should go on under overload too.
