# A hung disk seemed to cost more copies than it had

Status: fixed

In short: the test's pipes have no size, so the balancer filled the disk that it had listed.

2027-01-10. `SeveralDisksTest.onlyTheCopiesOfTheDiskThatFailedAreWithdrawn` failed once for `HUNG`: nine copies were struck off, where the disk had been listed with six. A sound disk that was taken for hung would have been a bug of the product.

**Cause.** The fault swaps each file for a pipe. The scrubber measures those as empty, so the balancer moves more copies to the disk, until it is doubted a second later. Their originals go after 1.2 s. If that came first, the copies were rightly struck off with the disk.

| | runs | more files there than listed | more struck off than listed | any struck off that was not there |
|---|--:|--:|--:|--:|
| as it was, on busy cores | 56 | 46 | 0 | 0 |
| with the doubt 1.7 s later | 4 | 3 | 3: nine, ten and ten | 0 |

**Fix.** The test was wrong. It now lists the disk after the failure, and also wants no sound disk to hold a copy at the moment that it is struck off. The storage tests have a logger.
