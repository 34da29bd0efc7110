# A cursor over a product nearly fills a small heap

Status: open

In short: on a node of 512 MB and six cores, such a cursor leaves the heap within 10 MB of its alarm.

2027-01-10. `UnforeseenSizesTest.aProductKeepsItsCursorsPace` got 53200 once, on an overloaded machine, and passed three times afterwards.

**What is known.** Repeated with `psql`, a full collection leaves up to 209 MB of the heap's 238, and up to 206 at 2751fc384. The alarm goes at about 218. With two cores it leaves 162. The pool is full of rows that were made ahead of the idle client, and the excess is in byte arrays. It does not grow as more is fetched.

**Not found.** Who holds those arrays. `ParallelEncoder` was a guess, but its parts are bounded at a few megabytes. The error could not be repeated, so there is no expected failure.
