# An emptied leaver ended the drains of the last holders

Status: fixed

In short: a leaver that was up counted as a witness, though its disk was new.

2027-01-10. An independent model review of [the fix for three leavers](three-leavers-that-are-off-take-the-past.md) started one of them with an empty disk. The other two, which held the only copies of the past, turned `drained`.

**Fix.** A leaver counts as doubtful whether it is up or not.

**Left.** A node that stays and has lost its disk could still do this. That has [since been mended](wiped-holder-ends-the-drains-of-the-last-holders.md).

**Test.** `DrainTest.norWhileThreeAreLeavingThoughOneOfThemIsUp`. It was not run without the fix, but the reviewer's script was.
