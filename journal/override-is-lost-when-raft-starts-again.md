# An override is lost when Raft starts again

2027-01-09. Found by `WaitingVotersTest.upWaitsForASlowOverrideByVotersThatAreNotTheFirstFive`, in one full run.

**How it showed.** Three voters were started with `--trust-disk`, and never served. As one of them voted, Ratis could not move `raft-meta.tmp`, which was gone. Raft started again there, and then waited for the two absent voters.

**Cause.** A voter drops the operator's word once it has caught up, though no leader has been elected yet. What took the file was not traced; a second writer of it is a guess.

**Still open.** No fix was tried, and no test shows it at will. Keeping the word for longer needs an argument that it cannot give up a later write.
