# Drains, one at a time, lost the past

Status: fixed

In short: a drain ended when its node was switched off, 30 seconds before anyone copied the files that only the past needs.

2027-01-10. Found by an independent model review of the operator's tools.

**How it showed.** With `keep_history`, three nodes were drained, stopped and wiped in turn, each after `drained` and `HEALTHY`. `AS OF` then gave `58000` for good.

**Cause.** No table lists a retired file, so only its holders know of it. They counted a leaver as a holder until it had been down for 30 seconds. The leader ended the drain as soon as the node was down, and `status` knew nothing of such files.

**Fix.** A node that is sent away no longer counts as a holder, so copying starts with the drain. The leader ends the drain of a node that is down only once every node that is up says that none of its files still counts on that one.
`status` says `DEGRADED` while any holder doubts a file of the kept past, which covers the twin: disks that are replaced one after another.

**Not chosen.** Having the leaver hand its files over, as it does its notes. It may be switched off a second after the drain began, or be dead already.

**Cost.** A drain copies the kept past even if the operator would have waited for the window to end. One call to each node in each beat, while an empty leaver is down. `status` makes one more query.

**Tests.** `DrainTest.aLeaverThatIsDownIsNotDrainedWhileThePastLacksItsCopies`. `filesThatOnlyThePastNeedsHoldUpTheEndAndOutlastTheNode` waited for the copies after the drain had ended, and now wants them by then.
