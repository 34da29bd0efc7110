# Sorts and windows on every node: a sample, marks and outlines

Status: current

In short: a sample, marks and outlines, and the first rows of each key.

*2027-01-05. The rules are in [Size and skew](../../../engine/docs/size-and-skew.md#sorts-and-windows). Percentiles [no longer go this way](percentiles-by-brackets.md).*

## The problem
A sort, a window with no `PARTITION BY` and a percentile ran on the gateway's one thread, and a window's hot key on one reducer. With 20 million readings on eight nodes,
`./tideline bench large gateway --scale 0.1` showed the gateway handling 236 of the 236 MB of `sort_under_offset`, 123 of 123 MB of `window_of_all`, and 187 of 337 MB of
`median_of_all`. The window took 14.8 s, with the nodes 14% busy.

## Where the bounds come from
Ranges need bounds, and a piece that is made again must be cut at the same ones.

| | sorted runs, cut afterwards | a sample first, then an ordinary shuffle |
|---|---|---|
| the input is made | once | once, and an eighth of its splits twice (at least four for each core) |
| each row is sorted | where it is made, and merged again | where it arrives |
| the bounds are | exact to any degree | as good as the sampled splits |
| the shuffle store needs | another index, another selection, and a merging reader | a row's position to come from a column |
| combiners, slices and recomputation | each need a second form | work as they are |

We built the second, and **did not build or measure the first**. The last two rows decided it: all that makes a shuffle survive slow and dead nodes is shared. Each row is
*marked* with its range in one more column, and the mark takes the place of its hash. Running the whole input twice would double a selective scan of a large table, which
is why only some splits are sampled. The price is that rows which lie in a few splits can be missed. They then fall in one range, which spills, and the answer is still right.

The order is by every column, so only identical rows can equal a bound. Dealing those out in turn would depend on how a task's input was sliced, which differs between
attempts. So all of one split's copies go to one range, picked by the split's identity.

## Windows
A range's rows need a little of all the others. Carrying one number for each call (a count, a running state) is the textbook way, but it needs a case for each function
and frame, and peers that span ranges break most of them: `count(*) OVER ()` is one peer group.

Instead a *survey* gives each range's **outline**: the few rows on which a frame from outside can begin or end, with counts and aggregate states for the gaps between them.
Outlines join into an outline. A task gets one for all that lies before it and one for all after, and runs the *ordinary* window operator over them and its own rows.
`first_value`, `last_value` and every edge come out right with no new code. Only two things are made good: a frame that spans a gap merges its state, and positions add what the gaps hide.

An edge so many rows or so far in value away can fall on any row, so there a task fetches its neighbouring ranges too. A split has several ranges, and `lag`
costs it one more. As frames widen, splits grow so that about a third of their rows are still their own, and parallelism falls gradually.

The survey fetches every row, and for a window sorts it, so both are done twice. A `LIMIT` could have been `row_number` and a filter, with no code of its own, at two
sorts of everything. Its survey only counts, and ranges that it leaves out are never sorted.

A hot key cannot be seen in advance, and a hash is cheaper when there is none. So a window with many partitions is shuffled by hash, and the query starts over with
ranges once one bucket is too large for a reducer and over twice a core's share.

## The ordered gather
Workers keep each split's sorted rows, and the gateway fetches one piece after another as the client reads. That is the path that results too large to send already took.

## The first rows of each key
Under `row_number() <= n`, `rank` or `DISTINCT ON`, workers drop rows that enough better ones have beaten. They count each key's surplus, and sort only when that is half
of what they hold, so unique keys cost a hash and no sort. Which unwanted rows get through differs between attempts, so a filter just above the window hides them from every expression.

## Measured
`./tideline bench large gateway --scale 0.05`, eight nodes, all answers checked against DuckDB. The machine was overloaded, so only the bytes mean much.

| query | all messages, MB | the gateway's, MB | an average node's, MB |
|---|---|---|---|
| `sort_under_offset` | 232 | 27.2 | 29.0 |
| `window_of_all` | 179 | 26.0 | 22.4 |
| `window_hot_key` | 190 | 20.8 | 23.8 |
| `median_of_all` | 290 | 37.4 | 36.3 |
| `quartiles` | 242 | 27.8 | 30.3 |
| `distinct_on` | 109 | 17.9 | 13.6 |
| `top_per_depot` | 27.6 | 2.3 | 3.5 |
| `latest_per_customer` | 6.7 | 0.0 | 0.8 |

That is half the data of the figures at the top. So the load is even, but for each row the sort moves about twice the bytes that it did, and the window about three times:
the marks travel too, and the survey fetches everything once more.

## Wrong guesses
- That an outline's rows reach the gateway together. The parts of two large pieces alternate, and the simulation found ranges that had lost rows.
- That a lost piece of the result could be made again when its turn came. With one worker of six dead, the simulated client waited about a second for each of its pieces, and
  took over 120 s for what it can read in 60. We first blamed the test's slow client. A holder that fails twice now has all its pieces made again at once.
- That a sample is small. At sixteen rows a range it filled nodes of 2 MB, and it is now bounded in bytes.
- That breaking ties by every column made a task repeatable. -0 equals 0 and prints differently, so among ties it now comes first, and set operations give 0 for both.

## Left undone
- Holders could count their marks as they store them, which would spare a `LIMIT` its survey.
- Ranges that lie wholly inside small partitions need no outline, yet are surveyed.
- A top million of a billion rows shuffles the billion.
