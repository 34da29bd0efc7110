# A few bytes trip the test of a slow holder

Status: no fix

In short: the bytes only draw the test's 54 cases afresh, and about one case in sixty is over its limit, since a slow node is found out three times in a row.

2027-01-10.

## What was seen
`SlowHolderTest` failed more than once when `Message.Progress` grew by a few bytes. The guess was that hedging depends on a message's size.

## It is not the size
A byte costs its receiver 2 µs there. That changes the order of events, and with it which tasks the shared generator fails. We charged each `Progress` for more bytes, and ran the 18 cases of the query with two shuffles.

| more bytes | 0 | 1 | 2 | 3 | 4 | 6 | 8 | 12 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| the mean ratio | 1.22 | 1.23 | 1.24 | 1.23 | 1.22 | 1.22 | 1.23 | 1.23 |
| the worst, against a limit of 1.35 | 1.30 | 1.31 | **1.36** | 1.31 | 1.28 | 1.29 | 1.30 | 1.29 |

With 14 moments in place of six, 2 of 126 cases were over the limit. Both were of that query, with a node that turns slow.

## The real weakness
We traced the worst, which took 1.40 times the healthy 2,699 ms. A node turned slow at 1,638 ms, in its last split of the middle stage.

| ms | what happened |
|---|---|
| to 2,075 | Its split was not hedged, though two nodes had been idle since 1,735. `Lateness` waits until most have finished, and then for a third of the split's time. A reducer had said from 1,658 that this node starved it, but one reducer's word is divided among all. |
| to 2,116 | The hedge needed the slow node's pieces of the first stage, and had to be starved in its turn before those were made again. |
| to 2,898 | Only once that stage had ended were its pieces of the middle stage made again. They needed the first redo, and took turns with it on the cores. |
| to 3,832 | The last stage's 32 splits of 230 ms went to six nodes, so two did a sixth while four stood idle. |

## What would help
None of this was tried. Hedging a reducer could begin the redo of what it holds, if it has starved another. A reduce stage could be cut finer once a node has been given up.

A change that trips the test has probably met this weakness, and the mean of `-Dmoments=20` shows whether it made things worse. The limit stays.

## It happened again
A third figure in `DiskLoad` made each `Progress` a few bytes longer, and the same query took 1.37 times as long with a stuttering node. That figure is now sent as a difference, which is zero and so absent when a node's disks are alike.
The worst case is 1.30 again, and the test is unchanged. **That only restores the earlier draw: the weakness is still there.**
