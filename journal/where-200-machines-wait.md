# Where 200 machines wait

2027-01-08. This adds to [Unsteady machines](unsteady-machines.md).

## The questions for real machines
Written before the run. One machine cannot run 200 nodes, and the simulation has no compiler, collector or tunnel.

1. On which hop does a lone client's slow query wait, and what is that node doing? A build for this run logs every message, so that each query's critical path can be followed back.
2. Which queries of the mix cost most beyond their compute time, on the mean node and on the gateway?
3. Do bundles of splits and the rehearsal help or harm among many cells?
4. Does the whole working day hold at 50 queries a second, and are its answers right? That check takes hours of processor time, so a few larger machines do it once the 200 are gone.
