# Decisions

Generated: see [the journal](../README.md).

## access
- [The directory is set in SQL, and the catalog's leader finds its leavers](access/company-logins.md)
- [Definitions are printed from their binding](access/definitions-are-printed-from-their-binding.md): the catalog shows a stored text as it was written, and changes only what the binder says has come to mean something else. A table keeps its old names through an alias.
- [Hostile clients](access/hostile-clients.md): displacing idle sockets, shares of a gateway, and a throttle that locks nobody out.
- [Names, owners, and views that keep their meaning](access/names-owners-and-views.md): text with its sources, rights that old logs ignore, and a barrier that we already had.
- [A row policy is a plain filter, and its text is kept as a view](access/policies-are-filters.md)
- [The planner gets only the statistics that its reader may see](access/statistics-that-the-reader-may-see.md): one snapshot for what is said and one for what is done, and what blind join orders cost.
- [The audit trail is a table that nobody can name, and a definition's entry rides in the catalog](access/the-audit-trail.md)
- [TLS on one core](access/tls-on-one-core.md): one key for all nodes, BoringSSL against the JDK, and where a role is checked.
- [UNDROP needs the schema that the table left](access/undrop-needs-its-schema.md): ask about rights now, and leave the rest to admins.
- [Six warnings in the manual: two bugs, and four things that PostgreSQL does too](access/warnings-in-the-manual.md): old writers and times of day are mended, and PostgreSQL shares the other four.

## catalog
- [A lost leader is replaced at once](catalog/a-lost-leader-is-replaced-at-once.md) (**replaced**): Ratis looks only once in each timeout.
- [A million segments](catalog/a-million-segments.md): packed pages with summaries, shared between snapshots.
- [A thousand members](catalog/a-thousand-members.md): one tree for commits, reads and pins, and why busy is not dead.
- [After a leader's death, or a loss of all power](catalog/after-a-leaders-death-or-a-loss-of-power.md): three waits after an election are cut, by reading and untimed; a restart's long catching up is the log's replay by cold code, and is not mended.
- [An ALTER expects the whole definition](catalog/an-alter-expects-the-whole-definition.md): A transaction that alters a table carries a digest of all of it, less a short list of what does not count.
- [Any two bad disks](catalog/any-two-bad-disks.md): why a restart waits for all five voters, and what a former voter must remember.
- [Bystanders hear once a second](catalog/bystanders-hear-once-a-second.md): a stream's entries go down the tree in batches, since waking a node costs more than applying them; a node that needs them sooner says so.
- [Chaining versions by hash](catalog/chaining-versions.md): telling a fork from a lag, and stopping.
- [Erasing the catalog's past](catalog/erasing-the-catalogs-past.md): cutting the log by the clock, so that dropped tables' values leave it.
- [Formats that can grow](catalog/formats-that-can-grow.md): tags as bits and names as hashes, old folders read in place, and what an earlier build refuses.
- [Founding by command](catalog/founding-by-command.md): why only `init` founds a cluster, and why it can always be repeated.
- [One late sync moves the lead](catalog/one-late-sync-moves-the-lead.md): a leader hands over once its own sync is 250 ms behind two followers', and five times as long as theirs.
- [One round for a commit](catalog/one-round-for-a-commit.md): the log notes what is committed twice a second and not after each entry, and the read after a commit brings the entry with it.
- [Overrides are ordered by descent](catalog/overrides-by-descent.md): random eras that list their ancestors, in place of a clock.
- [Taking a snapshot without the leader](catalog/quorum-reads.md): a snapshot without the leader, which may be the slow node.
- [Races inside Ratis](catalog/races-inside-ratis.md): a vote in the middle of an append, and snapshots that overtake writes.
- [Snapshots beside the log](catalog/snapshots-beside-the-log.md): a voter writes its snapshot on another thread, and syncs it in small pieces.
- [Two short stalls delayed the next election](catalog/stalls-delay-the-next-election.md) (**replaced**): a long memory for Ratis, and a short one for the watch.
- [The fence: Raft with disks that may lie](catalog/the-fence.md): Raft with voters whose disks may be old or empty.
- [A node remembers its way round a cut link](catalog/the-way-round-a-cut-link.md): real entries are the probe.

## clients
- [A catalog of views, and progress in notices](clients/a-catalog-of-views.md): what tools ask of `pg_catalog`, and how the shell hears of progress.
- [A real catalog](clients/a-real-catalog.md): tables, functions in SQL, and facts as literals, in place of matching text.
- [Catalog queries that only look alike](clients/catalog-queries-by-whole-text.md) (**replaced**): hashes for psql, and a proof of emptiness for drivers.
- [Files and signing out in the console](clients/console-files-and-signing-out.md): a file only when final, and a useless password.
- [Measuring each step, and showing it](clients/measuring-each-step.md): counts that pass through the ledger, hints that are certified, and a console without libraries.
- [Results by column](clients/results-by-column.md): values are encoded a column at a time, and whole batches on other cores while the session sends. The workers do not encode.
- [The console shows what it does](clients/the-console-shows-what-it-does.md): History replaces the draft, a file has the screen's rows, and the catalog counts sign-outs.
- [The console signs in with a form, and a link runs nothing](clients/the-console-signs-in-with-a-form.md): the form hands the password to the browser's own Basic store; a link's text is in the fragment, and is only parsed.
- [What a connection shows](clients/what-a-connection-shows.md): `pg_stat_activity` without passwords, and roles that a user cannot see.
- [What an idle session keeps](clients/what-an-idle-session-keeps.md): snapshots and batches that nobody needed, and the limits that they tripped.
- [Speaking PostgreSQL without losing "early" or "final"](clients/wire-protocol.md): speaking PostgreSQL without losing "early" or "final".

## coordination
- [A budget for false alarms](coordination/a-budget-for-false-alarms.md): a healthy cluster that kept redoing its own work, a node that says it was stopped, and what is left of the tail.
- [A full node hands work back](coordination/a-full-node-hands-work-back.md): a node that keeps a short scan waiting far longer than it usually does gives the splits back unasked.
- [Tuning the tree on a hundred machines](coordination/a-hundred-machines.md): relays that scan nothing, and what two hops are worth.
- [A lane for short queries: a first try, not in the product](coordination/a-lane-for-short-queries.md) (**replaced**): five places where they wait behind long scans, and a first try that is not in the product.
- [A query outlives its gateway](coordination/a-query-outlives-its-gateway.md): a ticket, a second run, and fingerprints of the rows that were delivered.
- [A queue without a keeper](coordination/a-queue-without-a-keeper.md) (**replaced**): fair seats for 400 clients, with no coordinator to wait for.
- [A shuffle of any size](coordination/a-shuffle-of-any-size.md): buckets follow the data, and a reducer cuts its input again on its own disk.
- [A slow gateway's writes](coordination/a-slow-gateways-writes.md): a helper runs a lone write whole again, and asks leave to commit; plain appends in a block need only the latest definitions.
- [A slow node stands aside](coordination/a-slow-node-stands-aside.md): it says so, is spared, and passes its writes on; and the oldest query goes first.
- [A storm of fetches](coordination/a-storm-of-fetches.md): readers that began again for pieces that they already had, and what still grows at the gateway.
- [A thread for handovers](coordination/a-thread-for-handovers.md): no priority gets a slow node's network thread enough time, so its own clients' messages go round that thread.
- [Broadcasts go by name](coordination/broadcasts-by-name.md): nodes keep the rows of recent broadcasts, and a gateway that keeps the very same rows sends only their name.
- [Bundles of splits](coordination/bundles-of-splits.md): where a working day's time goes, one task and one state for several splits, and a split that was counted twice.
- [A busy relay was taken for a slow one](coordination/busy-relays.md): patience goes by splits, and a race ends when the first relay recovers.
- [Coordination on 200 machines](coordination/coordination-on-200-machines.md): a simulation that pays for messages, a fixed grid, and what a message really costs.
- [Counting a slow node's pauses](coordination/counting-a-slow-nodes-pauses.md): most were code that ran for the first time; a `COPY` in one round trip; an export that starts over.
- [Counting work once: pieces, and spreading a slow node's share](coordination/counting-work-once.md): pieces, the ledger, and spreading a slow node's share.
- [A disk that damages a sort, or never answers](coordination/failing-disks-under-queries.md): resuming a sort, leaving a hung read behind, and sending fewer messages.
- [Finding a slow node in milliseconds, without crying wolf](coordination/finding-a-slow-node.md): hedging within milliseconds, without blaming a node that is only busy.
- [Hot groups take turns](coordination/hot-groups-take-turns.md): the working day beside the last release, a profile with no one cause, and three options that gained nothing.
- [Indexes between rounds](coordination/indexes-between-rounds.md): a round costs what its own rows cost, and a shard stays at home.
- [Keeping states: never computing a segment twice](coordination/keeping-states.md): keys by reflection, splits that go home, and a planted fault that was not caught.
- [Naming work by catalog page](coordination/naming-work-by-page.md): the gateway neither makes nor sends a list of every morsel.
- [One Netty transport for everything, Raft included](coordination/netty-not-grpc.md): one transport for everything, Raft included.
- [One account of which nodes and links half work](coordination/one-account-of-health.md): each node gossips its own symptoms, and all draw the same verdicts from them. A link is cut if a full-sized probe stays unanswered while witnesses keep hearing the node.
- [One message down and one up](coordination/one-message-down-and-one-up.md): whole portions, learnt speeds, news that rides with other messages, and broadcasts cut by cell.
- [Overload makes queries wait](coordination/overload-makes-queries-wait.md): admission that fails closed, and seats that a slow gateway cannot take.
- [Recursion in rounds](coordination/recursion-in-rounds.md): a large found set is a series of shuffle outputs, which can be made again.
- [Redo a holder's work, or push a second copy](coordination/redo-or-second-copy.md): judging a holder by what it delivers, and why its pieces are not pushed elsewhere.
- [Relays hold small shuffles](coordination/relays-hold-small-shuffles.md): a node with few partial states sends them to its relay, which holds the cell's, so the shuffle needs no combiners.
- [Second attempts are a budget](coordination/second-attempts-are-a-budget.md): when all nodes are busy, none is slow.
- [Shuffles that survive a slow node, and joins that do not wait](coordination/shuffles-and-late-rows.md): workers hold and reducers fetch, and a join makes another pass rather than wait.
- [Small tables stay on the nodes](coordination/small-tables-stay-on-the-nodes.md): among many nodes a whole small table is always broadcast, gathered once, and built into a join table once.
- [Splits are made as they are dealt](coordination/splits-made-as-they-are-dealt.md): a scan of over 4,096 splits is a cursor over the catalog's pages, and its scheduler forgets what it has counted.
- [Recursion: gather the edges, or go to them?](coordination/spread-recursion.md): over a large graph, the found rows go to the edges.
- [Taking over, or duplicating](coordination/taking-over-or-duplicating.md): duplicating does most of the good; both are kept.
- [Throttled, or only collecting](coordination/throttled-or-collecting.md): two pauses in a row, stealing at a stage's end, and five ways in which the benchmark misled.
- [Twice the nodes on one machine](coordination/twice-the-nodes-on-one-machine.md): a memory bus that does not double, a client that was the limit, and what still does not scale.
- [Shuffles in two hops](coordination/two-hop-shuffles.md): combiners in each district, so that no node talks to all the others.
- [Unsteady machines, and a day on 200](coordination/unsteady-machines.md): a restarted node that heard one peer at a time, fresh segments down a tree, and idle time that was no throughput.
- [Voters only vote](coordination/voters-only-vote.md): from 32 nodes on, voters hold no data and take no work, by a posting that the leader logs.
- [Where 200 machines wait](coordination/where-200-machines-wait.md): critical paths from a log of every message, and a whole working day with its answers checked.
- [Where a short query waits among 200 machines](coordination/where-a-short-query-waits.md): a log of every message of the working day, with the scheduler's choices taking turns by the clock; larger splits and fewer questions paid, and replica groups and impatience did not.

## files
- [A COPY records its files, and takes them back if it fails](files/a-copy-records-its-files.md): a fence that only Amazon's store obeyed, and S3's passing errors.
- [A folder is plain Parquet only if that is shown, or declared](files/a-folder-is-plain-only-if-shown.md): one rule in place of guesses from names, and what Iceberg's catalogs may demand.
- [A line of totals](files/a-line-of-totals.md): noticing one at no cost to other files.
- [A struct is a JSONB with fields](files/a-struct-is-a-jsonb-with-fields.md)
- [CSV exports and spreadsheets](files/csv-exports-and-spreadsheets.md) (**replaced**): a mark that keeps text from running as a formula, and that `load` removes.
- [Exports alter no value](files/exports-alter-no-value.md): a formula stops CSV, and a phone number does not.
- [Files as people save them](files/files-as-people-save-them.md): `load` reads a file in the one way that it shows, or names the option that decides.
- [One inference of types](files/one-inference-of-types.md): `load --create` and foreign tables share it, and it asks where a column or a zone has two readings.
- [Which library reads Parquet](files/parquet-reader.md): 4,200 generated files, and the 59 that the first library misread.
- [Reading Parquet and Iceberg where they lie](files/reading-files-where-they-lie.md): row groups become chunks for the usual scanner, and COPY publishes only the attempts that counted.
- [Tables behind one interface](files/table-sources.md): what a second source shares with segments, and what it does not.

## memory
- [A crowd, and a full pool](memory/a-crowd-and-a-full-pool.md): fair turns for lookups, three collectors, a figure that counted idle grants, and state of five times the memory.
- [A pool, and operators that spill](memory/a-pool-and-operators-that-spill.md): grants, revocation, being crowded out, and a window over a partition on disk.
- [A part of a result that loses both its copies](memory/a-result-that-loses-both-copies.md): instalments by hash, which mean the same in any order.
- [Every task waits for a grant](memory/every-task-waits-for-a-grant.md): many jobs at once on a small node, and why a full heap can still halt one.
- [Heavy queries take turns](memory/heavy-queries-take-turns.md): where a crowd's time went, reads that were never freed, admission by expected memory, and a cache that leaves the collector room.
- [Rows with keys are resolved within an allowance, or else in parts](memory/keyed-rows-in-parts.md): Every row that key resolution boxes is charged, and work that runs out is done again with fewer rows.
- [More than fits](memory/more-than-fits.md): spill the exchange, not the operators.
- [No query kills a node](memory/no-query-kills-a-node.md): four that did, and a reserve for the rest.
- [One query cannot stop the others](memory/one-query-cannot-stop-the-others.md): cancelling anywhere, blame for a full heap, a collector that thrashes, and idle cursors.
- [What a busy machine showed](memory/what-a-busy-machine-showed.md): two races in judging a full heap, what each job of a wide union keeps, a product that filled the disk, and why large allocations wait for room.

## operators
- [A one-core node's pauses](operators/a-one-core-nodes-pauses.md): a full collection for the compiler's sake, pages never touched, scattered kept states, and who goes first on the core.
- [A slower freight mix](operators/a-slower-freight-mix.md): a regression of a fifth, two later causes that were removed, and many wrong guesses.
- [A wide table, and whole tables](operators/a-wide-table-and-whole-tables.md): a new workload, its worst queries, result rows, and why half of DuckDB's time is still far.
- [Arrays that stay in the cache](operators/arrays-that-stay-in-the-cache.md): scratch arrays, dividing as doubles, and a ranked bitmap for joins with a small side.
- [Brief sums, bitmaps and runs](operators/brief-sums.md): a cheaper state, proved for a bounded number of rows; bitmaps and runs for keys.
- [Expressions: a loop that hopes, and a definition that knows](operators/evaluating-expressions.md): a fast loop that hopes, and a slow definition that it may fall back on.
- [Exact sums that are small](operators/exact-sums.md): the same total in any order, doubles included, in a few words.
- [Why nodes of several cores stand idle](operators/idle-cores.md): the collector on two cores, options that did not help three, and a slow disk that did not show.
- [Joins that emit whatever is certain, and a sort without comparisons](operators/joins-and-sorts.md): a symmetric join that emits whatever is certain, and a sort without comparisons.
- [Joins on ranges and on places](operators/joins-on-ranges-and-places.md): every inequality is one dimension of a k-d tree, and a place is four or six more.
- [NUMERIC in fixed point](operators/numeric-in-fixed-point.md): three digits in base 10^18 behind the packed text, and not 128 bits with a scale.
- [One builder for operators](operators/one-builder-for-operators.md): one switch makes every operator for where it runs, and why the walks stayed apart.
- [Living on one core: turns, collections and a cold cache](operators/one-core-nodes.md): keeping scans, the network thread and the collector out of each other's way.
- [One key table for groupings, joins and recursion](operators/one-key-table.md): groupings, joins and recursion number their keys in the same way.
- [Outliers among features](operators/outliers-among-features.md): the tuned queries have flat profiles, so we timed 39 untuned ones and mended the worst. It also says where a query's time goes on 30 cores.
- [Encoded pages, slices that fit the cache, and merging that gives up](operators/pages-and-slices.md): a shuffle that holds encoded pages, reducers that cut their input to fit the cache, and merging that gives up.
- [Pages that know their hashes](operators/pages-that-know-their-hashes.md): a row is dealt once and a text hashed once; broadcast tables in piles; and reused memory, which gained nothing.
- [Percentiles: rule most values out, and sort the rest](operators/percentiles-by-brackets.md): a sample and an exact count rule most values out.
- [Piles for a node's cores](operators/piles-for-a-nodes-cores.md): shared tables lost to piles, a first guess at the number of keys chose badly, and reducers no longer copy keys.
- [Sorts and windows on every node: a sample, marks and outlines](operators/ranges-from-a-sample.md): a sample, marks and outlines, and the first rows of each key.
- [Rehearsing large tables](operators/rehearsing-large-tables.md): first runs were slow because the rehearsal's tables were too small to take the paths of real ones. Compiling without guesses cost more than it gained.
- [Scanning packed data](operators/scanning-packed-data.md): compare before decoding, and decode only what survives.
- [Scans on 256-bit registers](operators/scans-on-256-bit-registers.md): for machines without AVX-512.
- [Shuffling text](operators/shuffling-text.md): where a string's time goes between two nodes, and the query that is still slow.
- [Sorting by packed keys, and what else windows spent their time on](operators/sorting-by-packed-keys.md): several keys in one word, a batched search for ranges, prefix sums, and where ordered queries still lose.
- [Tables sized by the last slice, and a dozen smaller changes](operators/tables-sized-by-the-last-slice.md)
- [Text on bytes](operators/text-on-bytes.md): patterns as automata, `LIKE` over a whole dictionary, and functions that make no strings.
- [Thirty cores](operators/thirty-cores.md): the first runs on large nodes showed locks, sleeping threads and a table for each core, and not the network thread that we had expected.
- [Waiting for the compiler](operators/waiting-for-the-compiler.md): one method took it eight seconds, while the hot loops queued behind.
- [Warm before the first query](operators/warm-before-the-first-query.md): why short queries seemed slower, a rehearsal in idle time, and a compiler that keeps to the gaps.
- [What slowed settled queries](operators/what-slowed-settled-queries.md): states that cost more than they saved, a grouping in the wrong place, and cache misses.
- [Windows, percentiles and best-per-key recursion, from what was there](operators/windows-from-merges.md): windows, percentiles and best-per-key recursion, with one new step.

## planner
- [A few rows joined to very many](planner/a-few-rows-joined-to-many.md): outer joins that move nothing, and the last resort for joins without keys.
- [A LIMIT takes a recursion's levels in turn](planner/a-limit-takes-levels-in-turn.md): in one run, and without computing a whole level.
- [A physical plan that is data](planner/a-plan-that-is-data.md): distributions, rows that leave the gateway again, and one way to start over.
- [Doing work once](planner/doing-work-once.md): equal subplans are merged after the plan is checked; keys passed down; ROLLUP from its finest groups.
- [Doubting a small join](planner/doubting-a-small-join.md): lookup tables are built, and why better estimates were not tried.
- [Errors as hidden values](planner/errors-as-hidden-values.md): one pass in place of fourteen rules, and what a hash join does with a key that fails.
- [Estimates from samples](planner/estimates-from-samples.md): no ANALYZE and no stored format; calendars, self-joins and summaries that fooled the first version.
- [Joins within partitions, and a search for their order](planner/joins-within-partitions.md): TPC-H from 3.8 times DuckDB's time to about level, by changing plans.
- [Named rules](planner/named-rules.md): a test can skip any rewrite, or set it off on tiny tables.
- [Ordering many joins](planner/ordering-many-joins.md): safe pairs first, a search that foresees placement, whole small tables as samples, and two trials that lost.
- [Ranges of keys](planner/ranges-of-keys.md): steps by the partition key stay in place at any size; piles, scanning again, and tiles.
- [Rewriting without new errors](planner/rewriting-without-new-errors.md): an expression moves only if the data's bounds show that it cannot fail.
- [Rules for the slowest queries](planner/rules-for-the-slowest-queries.md): rewrites found by reading TPC-DS's slowest plans, and what each gains alone.
- [Six rewrites for queries that nobody tuned](planner/six-more-rewrites.md): empty branches, outer joins, ranks as keys, grouping sets, `DISTINCT` in one pass, and where two of them lost.
- [Subtotals by cost, and other work that was done for every row](planner/subtotals-by-cost.md): grouping beneath several joins, coarse grouping sets, and quotients compared in doubles first.
- [Merging groups: up the tree, or through a shuffle](planner/tree-or-shuffle.md): how many groups the gateway should merge itself.
- [What a gateway does before work leaves it](planner/what-a-gateway-does-before-work-leaves.md): planning was slow because it pruned three times, page by page; a keeper is now asked beside it; more rehearsal gained nothing.

## project
- [A benchmark for a day on disk](project/a-benchmark-for-a-day-on-disk.md): wide rows, capped disks and a small system cache; the baseline, and the roofline for 60 TB.
- [A benchmark for a working day](project/a-benchmark-for-a-working-day.md): an open loop, an oracle for answers beside commits in flight, and ways in which a bad engine could have passed.
- [A benchmark for large partitions](project/a-benchmark-for-large-partitions.md): checksums that cannot be skipped, failures as results, and what the old engine did with it.
- [A benchmark for many machines](project/a-benchmark-for-many-machines.md): answers for billions of rows in one pass, and loading without small segments.
- [Adding TPC-DS](project/adding-tpc-ds.md): ties and quotients against DuckDB, 99 of 99 right at scale 1, and the ten slowest plans.
- [Measuring fairly](project/measuring-fairly.md): how the first benchmark leaned our way, and what was changed.
- [Old formats stay where they are read](project/old-formats-stay-where-they-are-read.md): code for revisions that no release had is deleted; the rest is not moved into a converter, since a log cannot be converted on one node.
- [One process, with one copy](project/one-process.md): why the list of members decides, which rules counted on other nodes, and where a start spends its time.
- [The field's own names](project/the-fields-own-names.md): grouping the modules, and what a mechanical rename missed.
- [The main job, its number, and why it needs a cluster](project/the-main-job.md): why the number is p99 time to the final answer, and why it takes a cluster.
- [The working day at full size](project/the-working-day-at-full-size.md): every run against the last release; a slow node stalls others far less and events are now saved, but settled queries have become slower.
- [Three builds and one client](project/three-builds-and-one-client.md): timing old builds in turn, which workloads gained, and each kernel beside its limit.

## sql
- [A date style travels with the zone](sql/a-date-style-travels-with-the-zone.md)
- [A function is a view with parameters](sql/a-function-is-a-view-with-parameters.md)
- [A function is one declaration](sql/a-function-is-one-declaration.md): names, types, body and properties together, and why the enum stayed.
- [A key's zero shows as 0](sql/a-keys-zero-shows-as-zero.md): the one rule under which a key can leave early, and what keeping the sign had cost.
- [A materialized view asks as its owner](sql/a-materialized-view-asks-as-its-owner.md): its rows had changed with its reader.
- [A moment is a type](sql/a-moment-is-a-type.md): `TIMESTAMPTZ`, and why a local day may leave early though it does not keep order.
- [A parser of our own](sql/a-parser-of-our-own.md): recursive descent with no backtracking, compared with libpg_query and with the old plans, and what old views could say.
- [A statement has a family and one handler](sql/a-statement-has-one-handler.md): sealed families decide its role and its load id, and the compiler finds the rest.
- [Analysis from steps that we have](sql/analysis-from-existing-steps.md): exact regression, sketches, ASOF and IGNORE NULLS as windows, and infinite dates.
- [Arrays and JSON are texts](sql/arrays-and-json-are-texts.md): no new layout, and what that costs beside DuckDB.
- [The corners of the grammar](sql/corners-of-the-grammar.md) (**replaced**): where queries were misread without an error.
- [Types and analytic forms beside DuckDB](sql/features-beside-duckdb.md): exact products, walking arrays, and arithmetic on infinite times.
- [Holes in frames, word boundaries and stored sketches](sql/holes-boundaries-and-stored-sketches.md): each reuses what was there: the segment tree, the automaton's states, and the registers of `approx_count_distinct`.
- [Calcite parses, and our own binder does the rest](sql/how-much-of-calcite.md) (**replaced**): it parses, and our own binder does the rest.
- [A group shows minus zero as zero](sql/minus-zero-stays-zero-in-a-group.md) (**replaced**): keeping its sign was built, and cost streams.
- [The newer forms beside DuckDB](sql/newer-forms-beside-duckdb.md): `to_number` and `levenshtein` were furthest behind, and are mended. Sketches still are.
- [Obeyed or refused](sql/obeyed-or-refused.md): time zones, ignored settings, and columns in folder names.
- [One class for each type](sql/one-class-for-each-type.md)
- [CHAR(n) is held without its spaces, and an enum as its label](sql/padded-text-and-enums.md)
- [Patterns, signals and made tables](sql/patterns-signals-and-made-tables.md): `to_char`, `pg_cancel_backend` and `load --create`.
- [Places are held as PostGIS prints them](sql/places-are-held-as-postgis-prints-them.md): extended WKB in hexadecimal, two libraries, and our own arcs on the sphere.
- [The types of sums and averages](sql/the-types-of-sums.md): PostgreSQL's types in 38 digits, and comparisons that cannot overflow.
- [Three rules for last spaces were built, and taken out](sql/three-rules-for-last-spaces.md) (**replaced**): a `VARCHAR` is a `TEXT` with a mark, so PostgreSQL's own rules for `CHAR` could replace our special cases. It changed what stored views mean, so [the earlier decision](padded-text-and-enums.md) stands. The code is at c68b9c15c, and what follows describes that.
- [Views, intervals and chance](sql/views-intervals-and-chance.md): `random()` that survives retries, and four more features that needed no new operator.
- [Views keep their dialect](sql/views-keep-their-dialect.md): old text is translated by its tokens.
- [Which old scales were declared](sql/which-old-scales-were-declared.md): a write rounds only to those.

## storage
- [A backup that may have finished is never passed over](storage/a-backup-is-never-passed-over.md): why the rule that we had rejected was right.
- [A copy counts only while it can be read](storage/a-copy-counts-while-it-can-be-read.md): a dead disk kept its copies listed for good.
- [A node's set of disks](storage/a-nodes-set-of-disks.md): the catalog lists nodes, and each node spreads, balances and loses its disks by itself.
- [A row's identity](storage/a-rows-identity.md): what lasting ids would cost, why they would not replace notes, and a large delete whose copies can be made again.
- [A window of history](storage/a-window-of-history.md): what `AS OF` and `UNDROP` keep, and where.
- [ALTER TABLE without rewriting a row](storage/altering-without-rewriting.md): a file's width is its version, so no writer or merge conflicts.
- [Backups at the disk's pace](storage/backups-at-the-disks-pace.md): one pass over a file, a sync that nobody rested for, and stand-ins on full disks.
- [Backups](storage/backups.md): the catalog's own image, expiry without locks, and pace.
- [Deleting rows by masks](storage/deleting-by-masks.md): positions in the catalog, and moved rows that are found again by their content.
- [Deleting and compacting without trusting a clock](storage/deletion-and-compaction.md): a file goes on proof, never after a grace period.
- [Drains and racks](storage/draining-and-racks.md): replaying a cluster's life, and why partitions stay whole on 1,000 nodes.
- [Erased means erased](storage/erased-means-erased.md): one bound, shared out between purges, snapshots and the log.
- [Notes of rewrites](storage/notes-of-rewrites.md): how a catalog that was put back finds rows that have since been dealt or purged.
- [Where partitions live](storage/placement.md): where partitions live, so that load is even and a node has many partners.
- [Reading by block: what is in segment format 2](storage/reading-by-block.md): compressed text, indexes, and a checksum of values that no new zstd can change.
- [Scanning from cold disks](storage/reading-cold-disks.md): the disks ran at their cap, and read the wrong bytes.
- [Salvaging rows by hand](storage/salvaging-rows-by-hand.md): what an operator can do where no node can prove a repair.
- [One segment format for blocks, indexes, fresh segments, masks and lists](storage/segment-format-2.md): five features agreed on it before any was built.
- [Keeping several disks at work](storage/several-disks-at-once.md): each disk has its own line of reads, and a slow one is judged against each node's usual disk. The stalls of 10 to 24 s were an overloaded machine's. What is left is that splits are dealt by node, not by disk.
- [Sharing the disks between long scans and short queries](storage/sharing-the-disks.md): a queue for each disk, chunks that scans share, and disks that are compared with their peers. Most of the gain came from things that the first design had not foreseen.
- [Sort keys](storage/sort-keys.md): upkeep sorts each segment by itself, within stretches of time, as a merge of one part. No query relies on the order.
- [Spacing a disk's reads](storage/spacing-a-disks-reads.md): a priority queue cannot help behind a throttle that has spent its allowance, so scans now stay just under the disk's rate. Upkeep's reading ahead was the other half.
- [The storage format](storage/storage-format.md): our own bit-packed segments, with every type stored as ordered integers.
- [Tiles on disk](storage/tiles-on-disk.md): segments that grow with their partition, and where reading a key range from tiles beats partitioning it locally.
- [Upkeep in spare time](storage/upkeep-in-spare-time.md): repair and the scrub take a share of the time that queries leave idle, between a floor and a ceiling.

## streaming
- [A seal is a condition](streaming/a-seal-is-a-condition.md): one device for ranges, extremes and sums of both signs, on the gateway and on reducers.
- [Bounds on every aggregate](streaming/bounds-on-every-aggregate.md): one rule replaces the rules for extremes, for sums of both signs and for parts of a condition. It also decides tests in the select list, and against another input.
- [Bounds while a total waits](streaming/bounds-while-waiting.md): certain bounds from row counts and zone maps, and two that were sound but useless.
- [Proving an analyst's aggregate while they wait](streaming/create-aggregate.md): proving an analyst's merge while they wait, in exact fractions.
- [Distances before the fixpoint](streaming/distances-before-the-fixpoint.md): a watermark from the queue and the missing edges, and three more thresholds.
- [Frontiers on workers](streaming/frontiers-on-workers.md): unmatched rows, values and the start of a window, in passes at a standstill.
- [One table of functions that keep order](streaming/functions-that-keep-order.md): thresholds through division, rounding and COALESCE, and seals by local days and formatted dates.
- [Keeping a stream through the optimiser](streaming/keeping-streams.md): grouping before a join gives way to a threshold, unless it spares a shuffle.
- [Outer joins, extremes and sorts that leave early](streaming/leaving-by-bounds.md): outer joins' matches, extremes and the head of a sort go early too.
- [A merge is a term, and the planner believes only the prover](streaming/merges-are-terms.md): the loop that runs and the formula that Z3 proves have one source.
- [One frontier for every wait](streaming/one-frontier-for-every-wait.md): five seals become boxes carried along every edge, and looked at mostly when a query stands still.
- [One keeper for each dashboard](streaming/one-keeper-for-each-dashboard.md): from 32 nodes up, one node keeps a repeated grouping's merged states, and merges in the commits since; no reader ever waits for the first states.
- [Passes as if the input were whole](streaming/passes-as-if-whole.md): at a long standstill, a sort or a window by ranges, a full join and an `EXCEPT ALL` run on the rows so far, and give those that are settled.
- [Proving frontiers, and checking the physical plan](streaming/proving-frontiers.md): exact transfers in Coq, the engine's own run against them, a check of the physical plan, and a premise that was never true.
- [Proving the ledger](streaming/proving-the-ledger.md): overlap, relays and recomputation in Coq, two checkers on the same plans, and planted faults.
- [Proving the plan rules](streaming/proving-the-plan-rules.md): operators as functions in Coq, and how the proof is tied to the Java.
- [Seals through joins](streaming/seals-through-joins.md): groupings and windows by the partition key stay in place over joins and unions, and leave range by range.
- [Seals through other steps](streaming/seals-through-other-steps.md): sorted groups, and groups over unions and joins.
- [Subscribing: a query that goes on past its snapshot](streaming/subscribing.md): state on the gateway is only a cache of a plan for what commits add.
- [Materialized views that are always fresh](streaming/views-that-are-always-fresh.md): merged states as of a commit, and the rows inserted since.
- [Closing the gaps in the rule table](streaming/waiting-less.md): mostly by restating a query in steps that already stream.
- [What the research on monotonicity changed](streaming/what-monotonicity-changed.md): one bit for each operator is not enough; merging, leaving and finishing are separate questions.
- [Witnesses, and a measure of caution](streaming/witnesses-and-caution.md): one search shows why a barrier is needed, and counts the certain rows that wait.

## testing
- [Comparing a change with its parent](testing/comparing-with-the-parent.md): generated queries, views and files on two builds, and what planted changes showed.
- [Cores for the classes that judge time](testing/cores-for-classes-that-judge-time.md): ten cores are set aside, and each such class is pinned to its own share of them.
- [Every SQL file runs four more ways](testing/every-sql-file-four-more-ways.md): unoptimised, prepared, spilled and on the workers.
- [Fuzzing queries](testing/fuzzing-queries.md): an exact reference, shrunken nodes, five bugs, and the planted ones that it missed.
- [Fuzzing the new rewrites](testing/fuzzing-the-new-rewrites.md): what limits the fuzzer, windows that settled ties apart, and a plan that doubled with each join.
- [Fuzzing the ports](testing/fuzzing-the-ports.md): one null that stopped every voter for good, and a Parquet file that never ended.
- [Linting only new files](testing/linting-only-new-files.md): a list of the old ones, a second compilation, and a prefix that hid new classes.
- [Measuring release 0.2.0](testing/measuring-the-release.md): the raw figures behind the manual, beside older builds and other engines, and what could not be measured again.
- [No class starts on a crowded machine](testing/no-class-starts-on-a-crowded-machine.md): beyond a quarter of the cores, a class starts only while there are at most 1.25 runnable threads for each.
- [One queue for the tests](testing/one-queue-for-the-tests.md): a JVM for each class, weights for cores and memory, and simulations that took every core.
- [Testing SQL against a real PostgreSQL](testing/testing-sql-against-postgresql.md): a real server as the oracle, for written and random queries.
- [The drill: checking promises from outside](testing/the-drill.md): finding the snapshot that a query read, and testing for a third copy from outside.
- [The soak](testing/the-soak.md): telling a leak from noise, and what it found.
- [What the round's fixes cost on the working day](testing/what-the-rounds-fixes-cost.md): no cost stands out from the noise, and commits take under half of b35764360's time.
- [Where the time goes on 200 machines](testing/where-the-time-goes.md): the working day on 200 machines, phase by phase, against the hardware's limit.

## writes
- [A batch is bound at once](writes/a-batch-is-bound-at-once.md): an `INSERT` takes the rows of its repeats from the messages that wait behind it, and leaves any that might fail to the usual way.
- [A lock waits for open writes, or their commits are refused](writes/a-lock-waits-for-open-writes.md): a block's write that reads takes a lock in the catalog, as in PostgreSQL. Every other write pays nothing, and is refused at its commit if someone wrote to the table under a lock meanwhile.
- [Dealing tiles to writers](writes/dealing-tiles-to-writers.md): why stored results scaled badly, and why they still trail DuckDB.
- [Fewer small segments, and cheaper loads](writes/fewer-small-segments.md): deals that memory cut short, and what a load did twice.
- [Fresh segments](writes/fresh-segments.md): one file for a small commit, and how steps by the key stay local.
- [Keys are resolved at the write](writes/keys-are-resolved-at-the-write.md)
- [Lending slices](writes/lending-slices.md): a cell gets only its partitions' rows of a fresh file, through one of its nodes, and under load nobody asks more widely.
- [Load ids belong to the cluster](writes/load-ids-belong-to-the-cluster.md): five rules in place of guesses about names, and a count of deletes on which all nodes agree.
- [Load ids compare rows](writes/load-ids-compare-rows.md) (**replaced**): a checksum at the commit, three rules from a model, and what hashing every write costs.
- [Loading 800 partitions in little memory](writes/loading.md): 800 partitions from one write, in little memory.
- [Locks are leases in the catalog](writes/locks-as-leases.md)
- [A source's offsets are a step of its rows' commit, and nothing else about it is agreed](writes/offsets-are-a-step-of-the-commit.md)
- [One stream for each table](writes/one-stream-for-each-table.md): small commits share a file and an entry on one node, which is only a short cut; the log settles each at most once.
- [Queries beside arriving events](writes/queries-beside-arriving-events.md): joined splits, reading ahead that never stopped, and adding a column.
- [The commit path](writes/the-commit-path.md): leases, shared entries, slow replicas, rows that need no query, and room for load ids.
- [Transactions without locks](writes/transactions-without-locks.md): one catalog command, premises in place of locks, and Spark's 17,000 rows of 10,000.
- [Upserts of one key share a commit](writes/upserts-of-one-key-share-a-commit.md): a group writes every member's rows to its files, and masks those that a later member replaces. Subscriptions read the files unmasked.
- [Who waits for company](writes/who-waits-for-company.md): in one cell nobody does, and two entries may be under way; among several cells the stream still waits, to make fewer entries.
- [Workers write](writes/workers-write.md): one upload for all writers, tiles, and two ways in which the first version went wrong.
