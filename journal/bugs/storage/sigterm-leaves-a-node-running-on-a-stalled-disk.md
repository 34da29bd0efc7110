# A node with a stalled disk did not stop

Status: fixed

In short: its own steps had deadlines, but Java's exit then waited to delete Ratis's lock file.

2027-01-10. An independent model review of the operator's tools froze a voter's file system, and sent `SIGTERM`. After 100 s the node took no statements, and still counted as up. b35764360 has it too.

**Fix.** Five seconds after its own stop has ended, the process halts. Not at once, so that other hooks, such as a profiler's, can finish. Linux may keep the threads that wait for the disk, but the node falls silent.

**Test.** `ExitDeadlineTest`, with a hook that never ends, since freezing a disk needs root.
