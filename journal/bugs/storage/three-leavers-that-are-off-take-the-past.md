# Three leavers that were off took the past with them

Status: fixed

In short: only nodes that were up were asked, and none of them knew of the file.

2027-01-10. An independent model review of [the fix for drains](drains-one-at-a-time-lose-the-past.md) drained three nodes together and switched them off. All showed `drained`, and once they were wiped `AS OF` gave `58000`, in two runs of four.

**Fix.** While as many undrained nodes are down as a file has copies, no drain of one ends before the kept past has moved beyond it.

**Cost.** With `keep_history`, a rack that is lost for good stays `draining` for one window.

**Test.** `DrainTest.norWhileEveryHolderOfAFileOfThePastIsDown`.
