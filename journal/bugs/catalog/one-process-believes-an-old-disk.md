# One process believes an old disk

Status: no fix

In short: nothing can show it, and PostgreSQL believes one too.

2027-01-10. Listed by an independent model review of the known bugs.

**How it shows.** A single process's folder is put back from a copy. It starts, and the writes since are gone. So is the very last commit before a crash, if damage hits just its end.

**Why no fix is possible.** The copy is, byte for byte, the folder of a process that stopped when the copy was made, and that one must start. A cluster asks other voters, and a single process has nobody to ask.
A witness outside the folder would refuse every folder that is moved to another machine, and is put back with it in a snapshot of the machine. A damaged last entry is likewise the same as one that the power cut before it was confirmed.

**PostgreSQL 15.18,** with checksums, after 30 confirmed inserts and a crash:

| | PostgreSQL | Tideline |
|---|---|---|
| the folder from before them | starts, with 0 rows | the same |
| one byte changed in the log, with later commits behind it | starts, with 9 rows | waits for the operator (`OneProcessTest.aDamagedLogWaitsForTheOperator`) |
