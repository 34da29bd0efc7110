# Bugs

Generated: see [the journal](../README.md).

## access
- [A fresh view lent its rights to a function](access/a-fresh-view-lent-its-rights-to-a-function.md)
- [A table in an aliased join kept its old whole row in a dump](access/aliased-join-keeps-an-old-whole-row.md): the join now becomes the subquery, and the table stays a table.
- [`ALTER CONNECTION` undid another's change](access/alter-connection-undoes-anothers-change.md): the twin of a bug in `ALTER LOCATION`.
- [ALTER LOCATION put old keys back](access/alter-location-undoes-a-confirmed-change-of-keys.md)
- [An old snapshot kept a policy's old function](access/an-old-snapshot-kept-a-policys-old-function.md)
- [Any writer could redefine another's aggregate](access/any-writer-redefines-anothers-aggregate.md)
- [The audit trail missed a table that was named after 200 others](access/audit-trail-misses-a-table-named-after-200-others.md): An entry's list of tables stopped at 200, and did not say so.
- [The audit trail missed the tables of a statement on a whole schema](access/audit-trail-misses-tables-of-a-schema-wide-statement.md): Tables were noted only as their names were looked up.
- [The check of keys showed its work on hidden rows](access/check-of-keys-shows-its-work-on-hidden-rows.md): Internal queries looked up no names, and so hid nothing.
- [COMMIT did not ask which policies apply](access/commit-does-not-ask-which-policies-apply.md): A commit checked privileges and the texts of policies, but not what makes a policy apply.
- [Converting a column opened a policy that reads it](access/converting-a-column-opens-a-policy-that-reads-it.md): a subquery lost its column, and the name went to the outer table's.
- [A costly verifier starved a node](access/costly-verifier-starves-a-node.md)
- [A crash loses the last audit entries](access/crash-loses-the-last-audit-entries.md) (**open**): no entry is recorded twice, and a crash or a power cut loses about 20 ms of them. A lost disk still loses five seconds.
- [`down` lost the last audit entries](access/down-loses-the-last-audit-entries.md): the nodes that stopped last found no three replicas.
- [A dropped user made an admin](access/dropped-user-comes-back-as-admin.md)
- [A dropped user's policy was dumped for everyone](access/dropped-users-policy-is-dumped-for-everyone.md): an unknown id was listed as OID zero, which means PUBLIC.
- [Dropping a moved table opened its past](access/dropping-a-moved-table-opens-its-past.md)
- [A dump forgot default privileges](access/dump-forgets-default-privileges.md): `pg_default_acl` was empty.
- [A dump gives up a join that reads both a neighbour and an outer name](access/dump-gives-up-a-join-with-outer-and-lateral-names.md) (**open**): mended, unless the join's columns are also read by place, and the outer column has no qualifier that is free.
- [A dump let writers create in public again](access/dump-lets-writers-create-in-public-again.md): pg_dump revokes only what PostgreSQL's `public` begins with.
- [A dump made a join LATERAL, and changed its view](access/dump-makes-a-join-lateral-and-changes-its-view.md): the subquery that stands for a join is not `LATERAL` if a neighbour would then take one of its names.
- [Those who left under b35764360 have no groups to keep](access/earlier-leavers-have-no-groups.md) (**no fix**): Their views still fail.
- [A leaver's views stopped working for everyone](access/leavers-views-stop-working-for-everyone.md): leaving took away the groups with whose rights her views read.
- [A lost file of the audit trail stopped every backup](access/lost-audit-file-stops-every-backup.md): no statement could name the trail's table, not even `SALVAGE`.
- [Many connections guess a password faster than one](access/many-connections-guess-faster.md) (**no fix**)
- [A member cannot bring back a role's table](access/member-cannot-undrop-a-teams-table.md)
- [A moved read ignored revoked USAGE](access/moved-read-ignores-revoked-schema-usage.md)
- [A moved release could not use its directory](access/moved-release-cannot-use-its-directory.md): The archive of classes named the old place of a sealed library.
- [A name with a dotted capital I could not log in](access/name-with-a-dotted-capital-i-cannot-log-in.md): The name was lowered before the search, which made two characters of one.
- [A new `max_statement_timeout` missed the next statement](access/new-max-statement-timeout-misses-the-next-statement.md): the bound was read once, from a copy of the catalog that could be behind.
- [A new policy showed an open block every row](access/new-policy-shows-an-open-block-every-row.md): the block's snapshot lacked a column that the policy reads.
- [A new schema with an old name opened a dropped table's past](access/new-schema-of-old-name-opens-a-dropped-table.md)
- [An odd password was an internal error](access/odd-password-is-an-internal-error.md)
- [An old drop is undone without USAGE](access/old-drop-is-undropped-without-usage.md)
- [One person in many groups kept leavers in](access/one-person-in-many-groups-keeps-leavers-in.md): A search that passed the server's limit ended the whole sweep.
- [A passed write has no address in the audit trail](access/passed-write-has-no-address-in-the-audit.md): the gateway now tells its helper the client's address.
- [A user with no role stopped the cluster by changing its password](access/password-changes-stop-the-cluster.md)
- [A policy took a name for an inner relation's](access/policy-takes-a-name-for-an-inner-relations.md): two more ways for a subquery to take over a name of the policy's own row.
- [A policy that had lost a column showed every row](access/policy-that-lost-a-column-showed-every-row.md)
- [A view's reader could not subscribe to a sum](access/reader-cannot-subscribe-to-a-sum.md)
- [A reader could not subscribe to a view of totals](access/reader-of-a-view-of-totals-can-no-longer-subscribe.md)
- [A reader's dump locked the owner out](access/readers-dump-locks-the-owner-out.md) (**open**): The owner now keeps its rights, but others' grants are still left out.
- [LOCK TABLE was missing from the audit trail](access/refused-table-lock-is-not-audited.md): Only the lookup of its table was recorded, and only if that failed.
- [A source's rejected messages were open to every reader](access/rejected-messages-were-open-to-readers.md)
- [A relay took over a login](access/relay-takes-over-a-login.md)
- [A restored policy showed every row after a rename](access/restored-policy-shows-every-row-after-a-rename.md): its names were respelled by their spelling, and not by what they meant.
- [A subscription sent rows from while its right was revoked](access/resumed-subscription-sends-rows-from-while-it-was-revoked.md): Rights were asked only at the ends of a step, and one that follows inserts reads what came between.
- [RETURNING a constant asked the SELECT policies](access/returning-a-constant-asks-the-select-policies.md): an upsert took any `RETURNING` for a read.
- [A revoked reader still read, through an error](access/revoked-reader-still-reads.md)
- [Revoked USAGE did not reach an open block](access/revoked-schema-usage-does-not-reach-an-open-block.md)
- [A revoked user granted itself the right again](access/revoked-user-grants-itself-the-right-again.md)
- [A session could not move after a change of password](access/session-cannot-move-after-a-change-of-password.md): it now learns a password that it sets itself. One that it has never seen still ends it with its node, as it must.
- [A password set for `SESSION_USER` was not learnt](access/session-user-password-is-not-learnt.md): the proxy learnt a new password under every spelling of the user but that one.
- [SET ROLE to a user named none kept the rights of the login](access/set-role-to-a-user-named-none-keeps-the-logins-rights.md): The name that means no role was not reserved.
- [A directory server that said nothing kept leavers in](access/silent-directory-server-kept-leavers-in.md)
- [A small MERGE under two policies got 53200](access/small-merge-under-two-policies-gets-53200.md): each subquery of each check doubled the plan.
- [A subscription's row counts gave away hidden rows](access/subscription-row-counts-reveal-hidden-rows.md)
- [A subscription tried a reader's condition on hidden rows](access/subscription-tries-a-readers-condition-on-hidden-rows.md)
- [A syntax error showed the start of a secret](access/syntax-error-shows-the-start-of-a-secret.md)
- [Counts of tasks gave away rows that a view hides](access/task-counts-reveal-hidden-rows.md)
- [UNDROP after DROP SCHEMA showed hidden rows](access/undrop-after-drop-schema-shows-hidden-rows.md): the schema's views went first, and took along the policies that read them.
- [An undropped table lost its policy](access/undropped-table-loses-its-policy.md): any cascading drop removed every broken policy.
- [Old writers kept rights that were revoked](access/upgrade-keeps-revoked-rights-of-old-writers.md)
- [A view over a closed schema showed its hidden rows](access/view-over-a-closed-schema-shows-its-hidden-rows.md)
- [A view read with its former owner's rights](access/view-reads-with-its-former-owners-rights.md)
- [A viewer's group took over the dashboard](access/viewers-group-takes-over-the-dashboard.md): Defaults and limits passed through a login.
- [A viewer's own defaults took over the dashboard](access/viewers-own-defaults-take-over-the-dashboard.md): Every role above a login counted as its group, and anyone may set her own defaults.

## catalog
- [A catalog that came up empty](catalog/a-catalog-that-came-up-empty.md)
- [A node ended while leaders were paused in turn](catalog/a-node-ended-while-leaders-were-paused.md)
- [A note of commits spoiled the hand-over of the lead](catalog/a-note-spoils-the-hand-over.md): a leader went on logging after it had told its heir to stand, so the heir's log was not the longest.
- [A change of a struct's fields did nothing](catalog/alter-type-struct-does-nothing.md): The catalog took the altered table for the old one, since structs are equal whatever their fields.
- [An override waited for ever on a node that was becoming a voter](catalog/an-override-waits-for-a-half-seated-voter.md): the floor was the latest log, and its holder could not stand.
- [AS OF was stale after a leader's clock had been ahead](catalog/as-of-is-stale-after-a-leaders-clock-was-ahead.md)
- [AS OF was stale under a new leader whose clock was ahead](catalog/as-of-is-stale-under-a-new-leader-whose-clock-is-ahead.md)
- [AS OF misdated commits under wrong clocks](catalog/as-of-misdates-commits-under-wrong-clocks.md) (**no fix**)
- [Overload left the catalog without a leader](catalog/busy-machine-leaves-no-leader.md)
- [A cancelled COMMIT left one node with another catalog](catalog/cancelled-commit-splits-one-nodes-catalog.md)
- [Commits waited behind shuffles](catalog/commits-wait-behind-shuffles.md)
- [A conversion forgot a NOT NULL that came meanwhile](catalog/conversion-forgets-a-not-null-that-came-meanwhile.md): An ALTER was tied to a list of facts about its table, and the list had gaps.
- [A crowd on one lock made every lock's timeout late](catalog/crowd-on-one-lock-makes-every-lock-timeout-late.md): a waiter's first sleep was as long as that of the node's whole crowd.
- [DROP TYPE missed an open block](catalog/drop-type-misses-an-open-block.md): Neither the lookup of a type nor the search for its name was checked at the commit.
- [A dropped column's default outlived erasure](catalog/dropped-columns-default-outlives-erasure.md)
- [Dropping a table undid a REVOKE](catalog/dropping-a-table-undoes-a-revoke.md)
- [Elections waited for the voters that were silent](catalog/elections-wait-for-silent-voters.md): two mechanisms started elections, and a candidate of one could not vote for the other's until its own round had timed out.
- [Enums ran out of OIDs, and their tables could not be loaded](catalog/enums-ran-out-of-oids-and-could-not-be-loaded.md)
- [One voter's folder from an earlier cluster destroyed the catalog](catalog/folder-of-earlier-cluster-destroys-catalog.md)
- [Fourteen users can take every lock](catalog/fourteen-users-take-every-lock.md): Each may take half of what is left.
- [A full catalog refused a drop](catalog/full-catalog-refuses-a-drop.md): what is dropped and kept gets a longer, hidden name, and that counted as growth.
- [A half-cut leader never stepped down](catalog/half-cut-leader-never-steps-down.md): the one voter that it reached took its requests for a sign of health, and backed no election.
- [A half-sent commit outlived erasure](catalog/half-sent-commit-outlives-erasure.md)
- [Large views stopped every voter for good](catalog/large-views-stop-cluster-for-good.md)
- [The last release opened upgraded folders, and read them otherwise](catalog/last-release-opens-upgraded-folders.md)
- [The leader froze as it stepped down](catalog/leader-freezes-as-it-steps-down.md)
- [A stalled disk on the leader failed every write for a minute](catalog/leader-with-stalled-disk-stops-writes.md)
- [Without a majority, lock requests failed twice as late](catalog/lock-requests-fail-twice-as-late-without-a-majority.md): a request that was never saved was released all the same, through a second gate.
- [A running voter acknowledged entries that were in none of its files](catalog/log-replaced-under-a-running-voter.md)
- [A voter whose log ended before its snapshot never voted again](catalog/log-that-ends-before-its-snapshot.md)
- [Salts told which users exist](catalog/login-salts-tell-which-users-exist.md)
- [Empty tables of many partitions stopped the cluster for good](catalog/many-partitions-stop-cluster-for-good.md)
- [A new cluster took the old one's commit numbers](catalog/new-cluster-takes-old-commit-numbers.md)
- [A node that was left running across an override](catalog/node-left-running-across-an-override.md)
- [A node whose joining an override gave up was refused for good](catalog/node-whose-joining-was-lost-is-refused.md)
- [An old snapshot confirmed the drop of a column that stayed](catalog/old-snapshot-confirms-a-drop-of-a-column-that-stays.md)
- [One process believes an old disk](catalog/one-process-believes-an-old-disk.md) (**no fix**): nothing can show it, and PostgreSQL believes one too.
- [One reader took every lock](catalog/one-reader-takes-every-lock.md): no user's share of the 4,096 locks was bounded.
- [An open block broke the check of a widened column](catalog/open-block-breaks-a-check-of-a-widened-column.md): A writer was tied to a check's text, but not to the types that give it its meaning.
- [The override deleted rows that its catalog listed](catalog/override-deletes-rows-that-it-lists.md)
- [An override is lost when Raft starts again](catalog/override-is-lost-when-raft-starts-again.md)
- [An override leaves two histories](catalog/override-leaves-two-histories.md) (**no fix**)
- [An override passed over the voter with the latest log](catalog/override-passes-over-a-new-voter.md)
- [A power cut lost the recent past](catalog/power-cut-loses-the-recent-past.md): the record of past versions was not synced, and a start threw away the log's entries that could have mended it.
- [A power cut made every voter discard its log](catalog/power-cut-sets-every-log-aside.md)
- [Two CREATE TABLE IF NOT EXISTS ... AS gave an internal error](catalog/racing-create-if-not-exists-as-is-an-internal-error.md)
- [Three nodes that died in turn could stop three voters](catalog/rack-of-two-voters-dying-in-turn-stops-reads.md)
- [Renewed seeds founded a second cluster](catalog/renewed-seeds-found-a-second-cluster.md) (**replaced**)
- [A replay that differed raised no alarm](catalog/replay-that-differs-raises-no-alarm.md): the bookmark's hash was compared only if the replay happened to end at its version.
- [`restart` stopped a third node while two were frozen](catalog/restart-stops-a-third-node.md)
- [A rolling upgrade did not refuse a new type](catalog/rolling-upgrade-does-not-refuse-a-new-type.md): revision 13 had grown in place after its release.
- [A node of an earlier cluster that still ran stopped the new one](catalog/running-node-of-earlier-cluster-stops-the-new-one.md)
- [A file that could not be read for a moment restarted its voter](catalog/scrubber-restarts-its-voter.md)
- [A slow leader stalled writes for longer than a paused one](catalog/slow-leader-stalls-writes-longer-than-a-paused-one.md): only the slow leader could give up the lead; now three voters that are well elect past it.
- [A slow parent slowed a healthy node's commits](catalog/slow-parent-slows-a-healthy-nodes-commits.md): questions went round a slow parent, but entries still came down through it.
- [A snapshot overwrote the other side of a fork](catalog/snapshot-overwrites-the-other-side-of-a-fork.md)
- [A subscriber missed rows after a restore](catalog/subscriber-misses-rows-after-a-restore.md)
- [A successor that could not be elected vouched for its rack](catalog/successor-that-cannot-stand-vouches-for-its-rack.md)
- [Three voters that turn slow at once can stop writes for seconds](catalog/three-slow-voters-stop-writes.md) (**open**)
- [`--trust-disk`, left in a script, gave up later writes](catalog/trust-disk-left-in-a-script.md): the flag is now good for one override.
- [Two nodes down during a change of voters stopped the cluster](catalog/two-nodes-down-after-voter-change-stop-cluster.md)
- [A change of type dropped the foreign keys that named the column](catalog/type-change-drops-the-foreign-keys-that-name-a-column.md): A foreign key followed a widened column, but not a replaced one.
- [An upgrade refused a key on an array of `BPCHAR`](catalog/upgrade-refuses-a-key-on-a-bpchar-array.md): a type's comparison changed, a catalog rule asked the type, and so replay undid a table.
- [An upgrade carried out a drop that had been refused](catalog/upgrade-replays-a-refused-drop.md): a rule that was eased let an old entry pass as the log was replayed.
- [An upgrade took back a committed migration](catalog/upgrade-takes-back-a-committed-migration.md): a new rule refused an old entry as the log was replayed.
- [An upgrade undid an ALTER of a table with a VARCHAR(n)](catalog/upgrade-undoes-alters-beside-a-varchar.md): a mark that was added on decoding changed a digest in the log. No release had it.
- [A voter halted in an election, under a real limit on threads](catalog/voter-halts-in-an-election-under-a-real-thread-limit.md): Ratis starts threads on ours too, and only its own were guarded.
- [A voter halted when it was refused a thread for an election](catalog/voter-halts-when-refused-a-thread.md)
- [A voter counted as caught up before it had synced](catalog/voter-is-caught-up-before-its-sync.md)
- [A voter that could not apply an entry sometimes never closed](catalog/voter-never-closes-after-a-bad-entry.md)
- [A voter of another override stopped the cluster](catalog/voter-of-another-override-stops-the-cluster.md)
- [A voter that is restored with its memory passes no fence](catalog/voter-restored-with-its-memory.md) (**no fix**)
- [Waiters for one lock stopped the cluster](catalog/waiters-for-one-lock-stop-the-cluster.md): each command about a lock went through all pairs of waiters, on every node.
- [A write failed long after its node's link was back](catalog/write-fails-long-after-a-cut-has-healed.md) (**open**): seen once on 200 machines; not reproduced, and not in the catalog's own retries.
- [Writes stall under faults on saturated cores](catalog/writes-stall-on-saturated-cores.md) (**open**)

## clients
- [An advisory lock was taken at Bind](clients/advisory-lock-is-taken-at-bind.md): opening a portal made its calls.
- [pg_stat_activity did not give application_name](clients/application-name-is-not-listed.md)
- [A bound write was skipped after a simple query](clients/bound-write-is-skipped-after-a-simple-query.md)
- [Carriage returns and bad bytes were changed silently](clients/carriage-returns-are-altered.md)
- [`sql` and `export` ignored a URL's options](clients/commands-drop-url-options.md)
- [The commands garbled text without a locale](clients/commands-garble-text-without-a-locale.md)
- [The console left out a short result's last rows](clients/console-leaves-out-last-rows.md)
- [The console saved bytes that are not UTF-8 as U+FFFD](clients/console-saves-bad-bytes.md)
- [The console said Failed of a saved write](clients/console-says-failed-of-a-saved-write.md)
- [COPYs that paused in long rows waited for each other](clients/copies-paused-in-long-rows.md)
- [`COPY` changed Japanese characters](clients/copy-changes-japanese-characters.md)
- [A small COPY into a wide table halted the gateway](clients/copy-into-wide-table-halts-a-node.md)
- [A small message from another node could make a node allocate gigabytes](clients/counts-in-messages.md)
- [`COPY` dropped a last CSV row of a backslash and a dot](clients/csv-copy-drops-a-last-row-of-backslash-dot.md)
- [A cursor skipped rows after a timeout](clients/cursor-skips-rows-after-a-timeout.md)
- [Cursors on system tables filled the heap](clients/cursors-on-system-tables.md)
- [An array of decimals from a parameter could not be prepared](clients/decimal-array-from-a-parameter-cannot-be-prepared.md)
- [`drain --dir` stopped another node](clients/drain-stops-another-node.md)
- [A dump broke views and policies after ADD COLUMN](clients/dump-breaks-views-and-policies-after-add-column.md): an altered table was dumped as a subquery of all its old columns.
- [A dump filled a materialized view that had no data](clients/dump-fills-a-materialized-view-that-had-no-data.md): `relispopulated` was always true.
- [A dump of stacked materialized views was not restored](clients/dump-of-stacked-materialized-views-is-not-restored.md): a definition could not name a view that had no rows yet.
- [Execute on a declared cursor lost rows](clients/executing-a-cursor-loses-rows.md)
- [A failed Parse let the last write run again](clients/failed-parse-lets-the-last-write-run-again.md)
- [A gateway's first sessions have nowhere to move](clients/first-sessions-have-nowhere-to-move.md): for its first seconds, a gateway named no other node to its clients, so the shell and the proxy could not leave it.
- [A flipped bit between nodes was answered and saved](clients/flipped-bit-on-a-link-is-saved.md)
- [A fresh view over a system table was an internal error](clients/fresh-view-over-a-system-table-is-an-internal-error.md)
- [`FROM NOW` sent a converted table again](clients/from-now-resends-a-converted-table.md): a change of type stores every row anew, and a subscription took those for inserts.
- [An idle shell lost its node before its second statement](clients/idle-shell-loses-its-node-before-its-second-statement.md)
- [Idle sockets on the node port stopped writes](clients/idle-sockets-on-node-port-stop-writes.md)
- [Invalid messages of the extended protocol were accepted](clients/invalid-messages-were-accepted.md)
- [JDBC rounded a prepared statement's decimals to an earlier scale](clients/jdbc-rounds-to-a-stale-scale.md)
- [Killing a node missed one that was being launched](clients/kill-misses-a-node-that-is-being-launched.md)
- [Large COPY messages halted the gateway](clients/large-copy-messages-halt-a-node.md)
- [A moved session could not be stopped by its pid](clients/moved-session-cannot-be-stopped-by-its-pid.md)
- [A client for which there was no thread halted the node](clients/no-thread-for-a-client.md)
- [An old view with `sum(n) & 7` failed after the upgrade](clients/old-view-gives-a-sum-to-an-integer-operator.md) (**replaced**)
- [Old views listed their old types](clients/old-views-listed-old-types.md) (**replaced**)
- [A parameter of `date` or `round` got the wrong type](clients/parameter-of-date-or-round-gets-the-wrong-type.md)
- [Some parameters were stored otherwise than in PostgreSQL](clients/parameters-are-stored-as-other-values.md)
- [A portal saw writes that were made after its Bind](clients/portal-sees-writes-after-its-bind.md)
- [A prepared INSERT returned another column's value](clients/prepared-insert-returns-another-columns-value.md): only an `UPDATE` or a `DELETE` compared its columns with those that were described.
- [A prepared statement gave values under each other's names](clients/prepared-statement-swaps-columns.md)
- [A quoted time in a prepared statement followed a later zone](clients/prepared-time-literal-follows-a-later-zone.md)
- [The proxy gave 40003 for a read](clients/proxy-gives-40003-for-a-read.md)
- [The proxy lost an idle session that had nothing to lose](clients/proxy-loses-an-idle-session-that-has-nothing-to-lose.md): an empty temporary schema tied it, and a finished long statement could not be carried.
- [The proxy used up a user's connection limit](clients/proxy-uses-up-a-users-connection-limit.md): its watch on each node counted as a session.
- [R listed a table's columns in reverse](clients/r-lists-columns-in-reverse.md)
- [A racing `IF NOT EXISTS` said "already exists"](clients/racing-if-not-exists-says-already-exists.md)
- [`restart` stopped a node of the last release](clients/restart-stops-a-node-of-the-last-release.md)
- [Restored rows had their ids drawn again](clients/restored-rows-get-their-ids-drawn-again.md): a dump of data had no identity's next value.
- [A restored view read its times in another zone](clients/restored-view-reads-its-times-in-another-zone.md): the zone was stored beside the text.
- [A restored view swapped its columns](clients/restored-view-swaps-its-columns.md): a dump has no list of a view's columns.
- [The shell failed a script with a byte order mark](clients/shell-fails-a-script-with-a-byte-order-mark.md)
- [The shell hung on a frozen node](clients/shell-hangs-on-a-frozen-first-node.md)
- [Slips in the console did harm](clients/slips-in-the-console.md)
- [A slow gateway failed a cursor of regtype](clients/slow-gateway-fails-a-cursor-of-regtype.md)
- [A slow gateway failed a row value in the console](clients/slow-gateway-fails-a-row-value-in-the-console.md)
- [SQLAlchemy saw no identity column](clients/sqlalchemy-sees-no-identity-column.md): it finds identities through their sequences.
- [`status` failed on the last release's nodes](clients/status-fails-on-the-last-release.md): it read a new column, and stopped at the error.
- [`status` hung while a node was frozen](clients/status-hangs-while-a-node-is-frozen.md)
- [`status` hid voters that could not vote, and `restart` then stopped all writes](clients/status-hides-voters-that-cannot-vote.md)
- [Stopping a helper failed a slow gateway's writes](clients/stopping-a-helper-fails-a-slow-gateways-writes.md)
- [A time or JSON joined to a text became an array](clients/time-or-json-joined-to-a-text-becomes-an-array.md)
- [Unread rows failed other users' queries](clients/unread-results-fail-other-users.md)
- [`up` and `down` believed the folder over the cluster](clients/up-and-down-trust-the-folder.md)
- [`up` said "Up." of nodes that did not answer](clients/up-calls-waiting-nodes-up.md)
- [`up` failed where it should have said which voter is missing](clients/up-does-not-report-a-missing-voter.md)
- [A write behind a migration returned shifted columns](clients/write-behind-a-migration-returns-shifted-columns.md): it was described before its wait, and bound again after it.

## coordination
- [A dead relay's work went on](coordination/a-dead-relays-work-goes-on.md): workers finished a dead relay's job beside its stand-in's, so the rest of a scan was done twice.
- [A few bytes trip the test of a slow holder](coordination/a-few-bytes-trip-the-slow-holder-test.md) (**no fix**): the bytes only draw the test's 54 cases afresh, and about one case in sixty is over its limit, since a slow node is found out three times in a row.
- [A node that missed its job was never polled](coordination/a-node-that-missed-its-job-is-never-polled.md)
- [A query that halted a worker was handed to its other replicas](coordination/a-query-halts-replicas-in-turn.md) (**open**)
- [A relay that could not hear its gateway stalled the query](coordination/a-relay-that-cannot-hear-its-gateway.md)
- [A large plan started over for every step that proved large](coordination/a-run-for-every-wrong-hope.md)
- [A fetch from a silent lender ignored its timeout, and lost its connection](coordination/a-silent-lender-outlasts-a-timeout.md)
- [A slow gateway counted its deadline slowly](coordination/a-slow-gateway-counts-its-deadline-slowly.md)
- [A query that waited for a lost partition kept other heavy queries waiting](coordination/a-stranded-query-keeps-others-waiting.md)
- [An old query sent more pings and complaints than rows](coordination/an-old-query-chatters.md)
- [Broadcast joins on several gateways deadlocked on memory](coordination/broadcast-joins-deadlock-on-memory.md)
- [A burst of statements stalls nodes that are short of processors](coordination/burst-of-statements-stalls-cold-nodes.md) (**open**): 1,500 times `SELECT 1` hold a bystander up for longer than 1,500 requests for one lock, so what was left of that bug is not about locks.
- [`CREATE VIEW` starved beside others' drops](coordination/create-view-starves-beside-drops.md)
- [Workers that were cut off from their peers stalled a shuffle](coordination/cut-links-hang-shuffle.md)
- [A cut-off relay failed a query for a partition that the gateway reached](coordination/cut-off-relay-fails-a-reachable-partition.md)
- [DDL ignored its timeout](coordination/ddl-ignores-its-timeout.md)
- [Finished relays filled the heap](coordination/finished-relays-fill-the-heap.md)
- [A node's first query could freeze it](coordination/first-query-freezes-gateway.md)
- [Four cut links stalled a recursion](coordination/four-cut-links-stall-a-recursion.md)
- [A fresh view waits for partitions that it does not need](coordination/fresh-view-waits-for-partitions-it-does-not-need.md): a gateway totalled the whole view before the query started.
- [On 200 machines, closed seats leave a long line](coordination/full-seats-keep-queries-slow.md): controllers took a gateway's lag over its own query for the cluster's overload.
- [A query queued for ever if every ruling came late](coordination/late-rulings-queue-a-query-for-ever.md)
- [A long recursion got its 58000 long after the deadline](coordination/long-recursion-misses-its-deadline.md) (**open**)
- [Two long queries kept all others of any size from starting](coordination/long-tasks-hold-every-grant.md)
- [A node that loses its full-sized packets went unnamed, and held its clients](coordination/lost-large-packets-go-unnamed.md)
- [A recursion over several lost segments never failed](coordination/lost-segment-hangs-recursion.md)
- [A lost segment never failed a query whose replicas were slow to refuse it](coordination/lost-segment-hangs-slow-scan.md)
- [A read started over for ever on nodes that faltered in turn](coordination/read-starts-over-for-ever-on-faltering-nodes.md)
- [Readers gave up on a busy holder, and so kept it busy](coordination/readers-give-up-on-a-busy-holder.md)
- [A real-time thread freezes a slow node](coordination/real-time-thread-freezes-a-slow-node.md): the JVM spins for threads that a real-time one keeps off the core, so no thread of a node runs in real time.
- [A round of a dozen rows ran a hundred shards](coordination/rounds-ran-empty-shards.md)
- [A slow gateway slows its own clients](coordination/slow-gateway-slows-its-clients.md) (**open**)
- [A slow node drops logins under a light load](coordination/slow-node-drops-logins-under-light-load.md): a login waited for every commit before the last definition; now a neighbour sends the users, and a login that is held up gets an error.
- [A slow node never catches up with commits](coordination/slow-node-never-catches-up-with-commits.md) (**open**): lone writes and definitions go to a helper, on a thread of their own, and the case holds; what must stay on the node still waits.
- [A slow voter was never asked for a seat](coordination/slow-voter-is-never-asked-for-a-seat.md)
- [Starting over began the deadline again](coordination/starting-over-begins-the-deadline-again.md)
- [Nothing bounded work that was redone without end](coordination/work-that-is-redone-without-end.md)

## files
- [`load --create` picks a decimal with no room for a sum](files/create-picks-a-decimal-with-no-room-to-sum.md)
- [`load --create` took the forms that its options name for text](files/create-takes-declared-forms-for-text.md)
- [`load --create` made text of printed doubles](files/create-turns-printed-doubles-into-text.md)
- [CSV with a value of over 16 MB could not be loaded](files/csv-with-a-huge-value-cannot-be-loaded.md)
- [`--date-format` turned a column of amounts into text](files/date-format-turns-amounts-into-text.md)
- [`--decimal-comma` was ignored in a CSV array](files/decimal-comma-is-ignored-in-a-csv-array.md): 1.234 was 1234 in one column, and 1.234 in the next.
- [A power cut emptied a finished export](files/export-is-not-synced.md)
- [Exports did not load back the same](files/exports-do-not-load-back-the-same.md)
- [Filters miss printed doubles after `load --create`](files/filters-miss-printed-doubles-after-create.md)
- [A folder named `metadata` stopped the foreign tables beside it](files/folder-named-metadata-stops-other-foreign-tables.md)
- [A foreign NUMERIC refused every fraction](files/foreign-numeric-column-refuses-every-fraction.md): it was read as a decimal of scale 0 that must not round.
- [A foreign table rounded a struct's field that a later file had widened](files/foreign-struct-rounds-a-wider-field.md): such a file gets `42804`, and such an Iceberg schema `55000`.
- [A foreign table read deleted rows if the log was above its S3 location](files/foreign-table-reads-deleted-rows-above-an-s3-location.md)
- [A foreign table read the deleted rows of a folder that had become a Delta table](files/foreign-table-reads-deleted-rows-of-a-converted-folder.md)
- [A foreign table read a Delta table's deleted rows through a link](files/foreign-table-reads-deleted-rows-through-a-link.md)
- [A foreign table read deleted rows through two links](files/foreign-table-reads-deleted-rows-through-two-links.md)
- [A foreign table read part of a COPY](files/foreign-table-reads-part-of-a-copy.md)
- [A foreign table and `load` read part of a swapped folder](files/foreign-table-reads-part-of-a-swapped-folder.md)
- [A header with one of two names misspelt was loaded as a row](files/header-with-one-of-two-names-misspelt.md) (**replaced**)
- [An Iceberg folder was refused while its writer committed](files/iceberg-folder-is-refused-while-a-writer-commits.md)
- [An Iceberg folder was read stale beside a version named by a bare UUID](files/iceberg-folder-is-stale-beside-an-unnumbered-version.md)
- [A link whose target ended in a slash hid a Delta table's log](files/link-with-a-slash-hides-a-delta-log.md)
- [`load` altered another program's CSV](files/load-alters-another-programs-csv.md)
- [`load` altered values, and dropped or doubled rows](files/load-alters-or-drops-values.md)
- [`load --create` picked a type that rounded numbers](files/load-create-rounds-numbers.md)
- [`load --create` still changed a cent](files/load-create-still-changes-a-cent.md)
- [`load --create` turned codes into dates and numbers](files/load-create-turns-codes-into-dates-and-numbers.md)
- [`load` dropped the offsets of times in a CSV array](files/load-drops-offsets-in-csv-arrays.md)
- [`load` could not read Parquet with long rows](files/load-fails-on-wide-parquet.md)
- [`load` misread a folder's value by an option for the files](files/load-misreads-a-folder-by-an-option.md)
- [`load` misread a table that was made again](files/load-misreads-a-recreated-table.md)
- [`load` on one processor called every node silent](files/load-on-one-processor-gives-up.md)
- [`load` saved JSON as CSV](files/load-takes-json-for-csv.md)
- [`load --load-id ""` saved its rows twice](files/load-with-an-empty-id-saves-twice.md)
- [`load` worked out defaults in UTC](files/load-works-out-defaults-in-another-zone.md): `DEFAULT current_date` gave another day than under `COPY`.
- [A large `metadata` folder outside an S3 location halted a node](files/metadata-folder-outside-a-location-halts-a-node.md)
- [`load` read Parquet durations as seconds](files/parquet-durations-are-read-as-seconds.md)
- [A Parquet export rounded values](files/parquet-export-rounds.md)
- [A Parquet index past its dictionary was an internal error](files/parquet-index-past-its-dictionary-is-an-internal-error.md)
- [A Parquet instant lost its offset in a text column](files/parquet-instant-loses-its-offset-in-a-text-column.md): it was printed as a local time.
- [A replaced Parquet file kept giving its old rows](files/parquet-replaced-with-its-old-time-is-stale.md)
- [Parquet turned a JSON null in an array into NULL](files/parquet-turns-json-null-in-an-array-into-null.md)
- [A paused COPY left rows beside its successor's, on stores like MinIO](files/paused-copy-leaves-rows-on-minio.md) (**open**): mended on MinIO, where each file's name now leads back to an upload that can be listed. It is open only for a key that may list no uploads.
- [A paused COPY removed another's mark](files/paused-copy-removes-anothers-mark.md)
- [A plain `metadata` folder refuses its neighbours](files/plain-metadata-folder-refuses-its-neighbours.md)
- [The losers of a race for a folder got the wrong error](files/racing-copy-to-gives-58000.md)
- [Listing a foreign table in a silent store outlasted the deadline](files/silent-store-outlasts-the-deadline.md)
- [A tiny Parquet page took a node's heap](files/tiny-parquet-page-takes-a-nodes-heap.md)
- [A line of totals above a footnote was saved](files/totals-above-a-footnote-are-saved.md): lines with only a first field no longer hide it. Other totals cannot be told from rows.
- [A workbook spoiled long amounts and open ends](files/workbook-spoils-long-amounts-and-open-ends.md): a `NUMERIC` column passed for an average, and the last microsecond rounded into the year 10000.

## memory
- [A broadcast proved large when its query could no longer start over](memory/a-broadcast-that-cannot-start-over.md)
- [A crowd of wide upserts got 53200](memory/a-crowd-of-wide-upserts-gets-53200.md): Each statement had its own allowance, and nothing bounded their sum.
- [A cursor over a product filled a small heap](memory/a-cursor-over-a-product-nearly-fills-a-small-heap.md): One row of a paced product could have millions of pairs, and they were all made at once.
- [A huge product fills the disks, though its client wants few rows](memory/a-huge-product-fills-the-disks.md)
- [A slow or dead lender held up a gateway](memory/a-slow-lender-holds-up-a-gateway.md)
- [A step that spilled stopped streaming, though EXPLAIN said that it streams](memory/a-step-that-spills-stops-streaming.md)
- [A table of long texts doubled past what a small heap could give](memory/a-table-of-texts-doubles-past-the-heap.md)
- [Counting a fresh view halted its gateway](memory/counting-a-fresh-view-halts-its-gateway.md): A fresh materialized view put a copy of each shared text into its reader's plan.
- [A deep expression outlasted its cancel](memory/deep-expression-outlasts-its-cancel.md)
- [Deep statements outgrew a node's memory](memory/deep-statements-outgrow-node-memory.md)
- [Finite recursions were refused as endless](memory/finite-recursion-gets-53200.md) (**open**)
- [A fresh view of a shared maximum could not be read](memory/fresh-view-of-a-shared-maximum-runs-out-of-memory.md): its states were written out before anything could count them.
- [A query failed if its gateway's own disk did](memory/gateway-needs-its-own-disk.md)
- [Two loops of the planner could not be stopped](memory/grouping-sets-and-long-joins-outlast-their-timeout.md)
- [A huge product gave a cursor no rows](memory/huge-product-gives-a-cursor-no-rows.md) (**open**)
- [Resting cursors over recursions fail a small query](memory/idle-cursors-over-recursions-fail-a-small-query.md)
- [Idle sessions filled a gateway](memory/idle-sessions-fill-a-gateway.md)
- [An insert of a repeated text into a table with a key halted a node](memory/insert-of-a-repeated-text-into-a-keyed-table-halts-a-node.md): Rows that shared a text passed for small, and were then boxed.
- [A backlog of short messages halted nodes](memory/kafka-backlog-halts-nodes.md): a commit was bounded by its messages' bytes, and not by its rows'.
- [Late branches waited behind a missing partition](memory/late-branches-wait-behind-a-missing-partition.md) (**open**)
- [Long series and chains got 53200](memory/long-series-gets-53200.md)
- [A string of a megabyte was refused by an idle node](memory/long-string-is-charged-by-its-words.md): each word and sign inside a string was charged as a token.
- [Groupings and sorts of long texts got 53200](memory/long-texts-get-53200.md)
- [One array of millions of elements stopped three nodes](memory/many-elements-stop-three-nodes.md)
- [Many readers with a backlog stopped the cluster](memory/many-readers-with-a-backlog-stop-the-cluster.md): the cluster's form of the halt that many sources caused on one node.
- [Many sources with a backlog halted a node](memory/many-sources-with-a-backlog-halt-nodes.md): each consumer could hold a 256th of the heap several times over, and nothing counted the consumers.
- [Many stages halted a gateway](memory/many-stages-halt-a-gateway.md)
- [Nested stars halted a node](memory/nested-stars-halt-a-node.md)
- [Resident memory kept rising, and passed a node's limit](memory/nodes-outgrow-their-memory.md)
- [One node that could not spill failed large queries everywhere](memory/one-bad-disk-fails-large-queries.md)
- [One group's string_agg must fit in memory](memory/one-string-agg-must-fit.md) (**open**)
- [COPYs side by side failed each other](memory/parallel-copies-get-53200.md)
- [Parsing could not be stopped](memory/parsing-cannot-be-stopped.md)
- [A cursor that paused over a large join got 53200](memory/paused-cursor-gets-53200.md) (**open**)
- [Large queries through one gateway failed each other](memory/queries-side-by-side-get-53200.md)
- [A recursion that had sent two rows got 53200 for its neighbours](memory/query-that-has-sent-two-rows-is-failed-by-its-neighbours.md) (**open**)
- [Reachability through a hub ran out of memory](memory/reachability-through-a-hub-runs-out-of-memory.md)
- [A repeated dashboard halted every gateway](memory/repeated-dashboard-halts-every-gateway.md): Kept groups that shared a long text were small as states, and filled the heap as values.
- [CREATE TABLE AS of long texts got 53200](memory/storing-long-texts-gets-53200.md)
- [A scan that had sent rows was failed by other queries](memory/streaming-scan-is-crowded-out.md)
- [A subscription ran out of memory on one commit](memory/subscription-runs-out-of-memory-on-one-commit.md)
- [max of a long text halted nodes](memory/text-aggregates-halt-a-node.md)
- [Patterns for times stalled every node](memory/time-patterns-stall-every-node.md)
- [Joins and sorts of a few long texts got 53200](memory/uneven-texts-get-53200.md)
- [Queries that had sent a row got 53200 for sizes that nobody foresaw](memory/unforeseen-sizes-get-53200.md) (**open**)
- [Unpacked statistics filled a gateway for good](memory/unpacked-statistics-fill-a-gateway.md)
- [An upsert of long keys got 53200](memory/upsert-of-long-keys-gets-53200.md): A transaction kept 131,072 written keys, whatever their length.
- [An upsert onto wide rows halted a node](memory/upsert-onto-wide-rows-halts-a-node.md): Parts were cut by the size of the proposed rows, and the stored ones came whole.
- [An upsert that appended to texts got 53200](memory/upsert-that-appends-to-texts-gets-53200.md): `DO UPDATE` and `RETURNING` were given whole batches, however long their values.
- [A waiter lost the room that it had made](memory/waiters-lose-the-room-they-make.md)
- [Whole tables were broadcast to nodes that had no room for them](memory/whole-tables-broadcast-until-53200.md): a new rule sent any table of up to 500,000 rows to every node, since nodes keep those, but small nodes do not.
- [A wide wave failed its recursion](memory/wide-wave-fails-recursion.md)

## operators
- [Two answers that depended on timing](operators/answers-that-depended-on-timing.md)
- [unnest, array_agg and IN under OR are slower than in DuckDB](operators/arrays-are-slower-than-in-duckdb.md) (**open**)
- [An exception on the control thread was only logged](operators/exceptions-on-the-control-thread.md)
- [A HAVING missed groups on a full heap](operators/having-misses-groups-on-a-full-heap.md)
- [A large join of two SRIDs was silently empty](operators/large-join-of-two-srids-is-silently-empty.md): the index ruled out pairs on which the condition would have failed.
- [A recursion in rounds worked out a subquery twice](operators/large-recursion-runs-a-subquery-twice.md)
- [A proved product gave its value or 53200, by timing](operators/product-fails-by-timing.md)
- [An error above a LIMIT gave no rows and no error](operators/rows-lost-when-an-error-starts-a-query-over.md)
- [Shortest paths failed on a total of only some partitions](operators/shortest-paths-fail-on-a-partial-total.md)
- [A slow client lost rows of a sorted result](operators/sorted-result-loses-rows-for-a-slow-client.md)
- [USING KEY gave its distances or 22003, by timing](operators/using-key-overflows-by-timing.md)

## planner
- [A LIMIT above DISTINCT did not end a recursion that has left the gateway](planner/a-limit-does-not-end-rounds.md)
- [A subquery made LIMIT ignore a sorted view's order](planner/a-subquery-makes-limit-ignore-the-order.md)
- [An error that was asked for was lost, and the answer called final](planner/an-error-that-was-asked-for-is-lost.md)
- [A LIMIT took other rows in a subquery that could fail](planner/careful-plan-loses-an-order.md) (**replaced**)
- [A second correlation keeps a LIMIT from ending a recursion](planner/correlated-filter-above-limit-never-ends.md) (**open**)
- [A default after UNION ALL won over the row that was wanted](planner/default-wins-under-limit-one.md)
- [Keys that fail, and nested correlations, can be slow](planner/hidden-errors-can-be-slow.md) (**open**)
- [A LIMIT did not end a recursion](planner/limit-does-not-end-a-recursion.md)
- [A LIMIT did not end a recursion under DISTINCT that another followed](planner/limit-does-not-end-distinct-recursion-in-a-union.md)
- [A LIMIT did not end a recursion under an outer join, or in a correlated subquery](planner/limit-does-not-end-outer-joined-recursion.md) (**open**)
- [A final LIMIT over random() or an ASOF JOIN did not outlive its node](planner/limit-over-a-choice-does-not-move.md) (**open**)
- [A LIMIT over a recursion took other rows than the first, or did not end it](planner/limit-over-a-recursion-takes-any-rows.md)
- [A LIMIT over a recursion of doubles computed a whole level](planner/limit-over-doubles-computes-a-whole-level.md)
- [A LIMIT in the step of a USING KEY took other rows than the first](planner/limit-under-using-key-takes-other-rows.md)
- [Limits that honest use could meet](planner/limits-that-were-too-tight.md)
- [A sorted subquery lost its order in UNION ALL](planner/order-is-lost-in-union-all.md)
- [An outer join or `NOT EXISTS` on a cast tried all pairs](planner/outer-join-on-a-cast-tries-all-pairs.md) (**replaced**)
- [A join on a popular key was sometimes underestimated](planner/popular-key-is-sometimes-underestimated.md)
- [A sorted subquery lost its order when it was read twice](planner/sorted-subquery-loses-its-order.md)
- [A stored LIMIT failed after starting over](planner/stored-limit-fails-after-starting-over.md)
- [A subquery failed on rows that nobody asks for](planner/subquery-fails-on-rows-nobody-asks-for.md) (**replaced**)
- [Two skewed keys passed for a few pairs](planner/two-skewed-keys-pass-for-few-pairs.md): a sample's few repeated pairs were taken as a sign of few groups, so millions were sent to one gateway.
- [An unasked recursion of doubles failed its query](planner/unasked-recursion-of-doubles-now-fails.md)
- [Rows that nobody asked for failed USING KEY, and a LIMIT that is read twice](planner/unasked-rows-fail-keyed-recursions-and-limits.md) (**open**)
- [An aggregate that was not proved was merged as if it were](planner/unproved-aggregate-merges-out-of-order.md)

## sql
- [A month of history was thirty days](sql/a-month-of-history-is-thirty-days.md)
- [An added column could not drop its default](sql/added-column-cannot-drop-its-default.md): PostgreSQL's order of actions refused what the last release took.
- [Adding decimals dropped digits](sql/adding-decimals-drops-digits.md)
- [An aggregate's name took no schema](sql/aggregates-name-takes-no-schema.md)
- [A change between VARCHAR and TEXT was ignored, or changed a view](sql/alter-between-varchar-and-text.md): it went when [the mark of a `VARCHAR`](../../decisions/sql/three-rules-for-last-spaces.md) was taken out, with the fixes and tests below. They are at c68b9c15c. A `VARCHAR` of no length is a `TEXT` again, so the change still does nothing, but no view or check changes its meaning.
- [ALTER TABLE did not drop first](sql/alter-table-does-not-drop-first.md): Actions ran as written, so a new check could be dropped by its own statement.
- [A change to `VARCHAR` opened a policy](sql/alter-to-varchar-changes-a-policy.md): views were guarded against a change of the mark, and policies were not.
- [`arg_max` of a large `jsonb` failed, and its ties went by text](sql/arg-max-of-a-large-jsonb-fails.md): the key that settles a tie is now made only when there is one.
- [Calls of arg_max take one row](sql/arg-max-takes-one-row.md)
- [An array of CHAR(n) took elements that were too long](sql/array-of-char-takes-too-long-elements.md): a write trimmed the elements, and checked no length.
- [A key on a BPCHAR refuses a value that ends in a space](sql/bpchar-key-refuses-last-spaces.md) (**open**): such a key is allowed again, but a value with last spaces gets `0A000`.
- [A parameter that is declared a BPCHAR loses its last spaces](sql/bpchar-parameter-loses-its-spaces.md) (**open**): mended for a parameter in binary that has no type, and open for one that the client declares a `bpchar`.
- [CASE ran its subquery once for each WHEN](sql/case-runs-its-subquery-for-each-when.md)
- [A cast of a constant declared no scale](sql/cast-of-a-constant-declared-no-scale.md)
- [Beside a CHAR, some VARCHARs are compared as TEXTs, or the other way round](sql/char-comparisons-differ-in-subqueries.md) (**open**): without a mark for `VARCHAR`, every text is compared with a `CHAR` as a `VARCHAR` is, and four of the review's nine queries still differ from PostgreSQL.
- [coalesce shifted a vector's subscripts](sql/coalesce-shifts-a-vectors-subscripts.md)
- [A condition with a subquery guarded nothing](sql/condition-with-a-subquery-guards-nothing.md)
- [A constant failed only with a row](sql/constant-output-fails-only-with-a-row.md)
- [A copied table forgot a time's precision](sql/copied-table-forgets-a-times-precision.md): only the positive half of a column's modifier was carried over.
- [Copies of a recursion took each other's rounds](sql/copies-of-a-recursion-took-each-others-rounds.md)
- [`LIKE` of a view forgot lengths and precisions](sql/copy-of-a-view-forgets-a-length.md): a view records only its columns' types.
- [A copy of the past with an enum always conflicted](sql/copy-of-the-past-with-an-enum-always-conflicts.md): the catalog took the enum's earlier form for a race.
- [A read that a helper declined was listed twice](sql/declined-read-is-listed-twice.md)
- [Doubles stood in for two kinds of decimal](sql/doubles-stand-in-for-decimals.md)
- [DROP FOREIGN TABLE dropped an ordinary table](sql/drop-foreign-table-drops-an-ordinary-table.md): The grammar read the word FOREIGN, and threw it away.
- [A dump cut the last character off a listed view](sql/dump-cuts-the-last-character-off-a-listed-view.md)
- [A dump left out the zone in which a quoted time was written](sql/dump-leaves-out-the-zone-of-a-quoted-time.md)
- [The dump of a `NUMERIC` column is not restored](sql/dump-of-a-numeric-column-is-not-restored.md)
- [A dump with a regclass default could not be restored](sql/dump-with-a-regclass-default-cannot-be-restored.md)
- [An enum that is read AS OF an earlier commit is another type](sql/enum-of-the-past-is-another-type.md)
- [Enums and padded texts lost their meaning](sql/enums-and-padded-texts-lost-their-meaning.md)
- [One ratio differed from itself](sql/equal-ratios-compare-unequal.md)
- [Foreign keys' actions were accepted and never run](sql/foreign-key-actions-are-accepted-and-never-run.md): ON DELETE CASCADE deleted nothing. It is now refused, unless the key says NOT ENFORCED.
- [The geohash of a shape was a character short](sql/geohash-of-a-shape-is-a-character-short.md): we believed that PostGIS counts only pairs of bits.
- [Grouping by a primary key was called invalid](sql/grouping-by-a-primary-key-is-called-invalid.md): A table's other columns got 42803, which broke Django's and SQLAlchemy's counts.
- [A group of minus zero](sql/grouping-flips-minus-zero.md) (**replaced**)
- [GROUPING in a subquery](sql/grouping-in-a-subquery-answers-for-the-wrong-query.md)
- [Grouping sets merged two keys that bind alike](sql/grouping-sets-merge-keys-that-bind-alike.md): a built-in that ignores its argument made two keys one value.
- [Grouping sets take two calls of a function for one key](sql/grouping-sets-take-two-calls-for-one-key.md): keys are known by their inlined values, so calls that differ only in an unused argument are one key.
- [An infinite RANGE offset gave infinite keys an empty frame](sql/infinite-range-offset.md)
- [Intervals were saved as other values](sql/interval-text-is-misread.md)
- [Some invalid SQL was accepted](sql/invalid-requests-are-accepted.md)
- [The star of a function of one value](sql/json-of-a-function-star-wraps-its-value.md)
- [JSON of a row that an outer join did not find](sql/json-of-a-missing-outer-join-row-makes-up-rows.md)
- [Some JSON paths differed from PostgreSQL](sql/json-paths-differ-from-postgresql.md): `starts with` unwrapped its prefix, and names were only letters.
- [Unchecked JSON records, and WITH TIES of NULL](sql/json-records-and-null-ties-are-not-checked.md)
- [`\w` dropped the vowels of Indic words](sql/letters-are-alphabetic.md)
- [Two calls of string_agg did not line up](sql/lists-do-not-line-up.md)
- [Long constraint names differed from PostgreSQL's](sql/long-constraint-names-differ-from-postgresql.md): We cut a name's end, where PostgreSQL cuts the longer of its two parts.
- [A long series in a select list got 53200](sql/long-series-in-a-select-list-gets-53200.md): `unnest` now counts a series out, and needs no array of it.
- [A mix of lengths lost its padding](sql/mixed-lengths-lose-their-padding.md): a `CHAR` of no length now holds its spaces, and has a key without them.
- [A new column kept a default that was dropped](sql/new-column-keeps-a-default-that-was-dropped.md): a drop that had been put off ran before the set that was written ahead of it.
- [A column's new type read its default and checks anew](sql/new-column-type-rereads-defaults-and-checks.md): They are kept as text, in which a quoted constant takes its type from the column.
- [A table made through NULLIF or ROLLUP forgot a precision](sql/nullif-and-rollup-forget-a-precision.md): our own NULLs were taken for ones that the query had written.
- [An offset beside now() was ignored](sql/offset-in-a-time-literal-is-ignored.md) (**replaced**)
- [An old regclass constant meant another table](sql/old-regclass-constant-means-another-table.md)
- [Old views differed in powers and skipped midnights](sql/old-views-differ-in-powers-and-skipped-midnights.md)
- [Old views with withdrawn forms did not answer](sql/old-views-with-withdrawn-forms-do-not-answer.md)
- [Where two parts of a multipolygon overlap, a point was outside](sql/overlap-of-a-multipolygon-counts-as-outside.md): the library counts crossings over all rings together.
- [OVERLAPS beside dates dropped the time of day](sql/overlaps-beside-dates-drops-the-time-of-day.md)
- [An analyst's aggregate could replace a window function](sql/own-aggregate-replaces-window-function.md)
- [A parameter changed its type between uses](sql/parameter-changes-type-between-uses.md)
- [A parameter that was used twice took the padding of a CHAR(n)](sql/parameter-used-twice-takes-a-chars-padding.md): its later uses are a `BPCHAR` of no length, as in PostgreSQL.
- [A percentile of no rows gave no row](sql/percentile-of-no-rows-gives-no-row.md)
- [`pg_dump --quote-all-identifiers` was refused](sql/pg-dump-cannot-quote-all-identifiers.md)
- [Powers of decimals lost a cent](sql/powers-of-decimals-lose-a-cent.md)
- [A prepared mix of a CHAR(n) and a parameter never ran](sql/prepared-coalesce-of-a-char-never-runs.md): the mix is a `BPCHAR` whatever the parameter holds, and however it is sent.
- [A prepared mix of arrays of CHAR(n) never ran](sql/prepared-mix-of-char-arrays-never-runs.md): a parameter that was inferred to be a `bpchar[]` is bound with no type, however it is sent.
- [random() was drawn once for all outer rows](sql/random-is-drawn-once-for-all-rows.md)
- [RANGE frames of months, and of days in a zone](sql/range-frames-of-months-differ.md)
- [Rare forms of SQL gave wrong answers](sql/rare-forms-give-wrong-answers.md)
- [Rare forms of functions and enums differed](sql/rare-forms-of-functions-and-enums-differ.md): four paths each left out one step of the usual one.
- [A regclass constant in a view is looked up again](sql/regclass-in-a-view-is-looked-up-again.md)
- [Regular expressions extracted other text](sql/regexp-extracts-other-text.md)
- [A type's name with a quoted schema was not found](sql/regtype-misses-a-quoted-schema-and-name.md): `to_regtype` now parses a name that has a quote or a dot.
- [Replacing a view or a function changed a `TEXT` to a `VARCHAR`](sql/replace-changes-text-to-varchar.md): `CREATE OR REPLACE` took the two for one type.
- [RETURNING gave a longer text than was stored](sql/returning-gives-a-varchar-longer-than-was-stored.md)
- [ROLLUP merged columns that are alike](sql/rollup-merges-columns-that-are-alike.md)
- [`round`, `substring` and some Chinese codes differed from PostgreSQL](sql/round-substring-and-chinese-codes-differ.md) (**open**)
- [A scan compared a BPCHAR with its last spaces](sql/scan-compares-a-bpchar-with-its-spaces.md): `WHERE m = 'a'::char(2)` missed the rows of a `BPCHAR` column that held `'a '`.
- [A series could not start with a call](sql/series-cannot-start-with-a-call.md)
- [A series of dates ignored the time zone](sql/series-of-dates-ignores-the-zone.md) (**replaced**)
- [Statistics skipped the rows on which a condition fails](sql/statistics-skip-a-failing-condition.md)
- [string_agg ignored a sorted subquery](sql/string-agg-ignores-a-sorted-subquery.md)
- [A struct's field in another case was NULL](sql/struct-field-in-another-case-is-null.md): the declared name was folded, and the JSON's was not.
- [A subscription ended when an unread column changed](sql/subscription-ends-when-an-unread-column-changes.md)
- [A table from a query lost its lengths](sql/table-from-a-query-loses-its-lengths.md)
- [A table made from a query rounded later inserts](sql/table-from-a-query-rounds-later-inserts.md)
- [A table with an array of CHAR could not be restored or loaded](sql/table-with-an-array-of-char-cannot-be-restored-or-loaded.md): a dump declares it `bpchar[]`, and `load` may send it as an array of texts.
- [Text after a shape was dropped](sql/text-after-a-shape-is-dropped.md): with one bracket misplaced, a polygon was saved without its hole.
- [Three calls of functions that differed from PostgreSQL's](sql/three-calls-of-functions-that-differed.md)
- [Tiny decimals lost digits, and huge ones overflowed](sql/tiny-and-huge-decimals.md)
- [TRUNCATE ... CASCADE left the referring rows](sql/truncate-cascade-leaves-the-referring-rows.md): The word was thrown away, so a nightly reload doubled a total.
- [A change of type checked rows half way](sql/type-change-checks-rows-half-way.md): Each column was converted and checked by itself, by an UPDATE.
- [A change of type stored its hidden column in JSON](sql/type-change-stores-its-hidden-column-in-json.md): The conversion was the text of an UPDATE, which saw the half-made table.
- [An upgrade broke a view without listing it](sql/upgrade-breaks-a-view-without-listing-it.md)
- [An upgrade changed the answers of a function of a `VARCHAR`](sql/upgrade-changes-a-varchar-functions-answers.md): a function's stored types had no mark either.
- [An upgrade changed views of 55de217c without listing them](sql/upgrade-changes-views-of-55de217c-without-listing-them.md)
- [An upgrade changed what a `VARCHAR` means beside a `CHAR`](sql/upgrade-changes-what-a-varchar-means-beside-a-char.md): columns from before the mark had none, and so came to be compared as texts.
- [An upgrade changed what old defaults store](sql/upgrade-changes-what-old-defaults-store.md)
- [The upgrade from 0171020f broke views that it did not list](sql/upgrade-from-0171020f-breaks-unlisted-views.md): two forms changed their meaning, and the dialect stayed.
- [The upgrade from 0171020f silently changed some views](sql/upgrade-from-0171020f-silently-changes-a-view.md): no view says which release made it, but the members' revisions say which one last read it.
- [An upgrade gave an aggregate's name to a built-in](sql/upgrade-gives-an-aggregates-name-to-a-built-in.md)
- [An upgrade hid a table behind the catalog](sql/upgrade-hides-a-table-behind-the-catalog.md)
- [An upgrade lost views that join a subquery to a text](sql/upgrade-loses-views-that-join-a-subquery-to-a-text.md)
- [An upgrade shifted a view of system.columns](sql/upgrade-shifts-a-view-of-system-columns.md): a view kept a built-in relation's columns by their places.
- [An upgrade breaks a bare name and a withdrawn default](sql/upgrade-still-breaks-a-bare-name-and-a-withdrawn-default.md)
- [An upgrade loses some views of vectors](sql/upgrade-still-loses-some-views-of-vectors.md)
- [An upgrade took a table in a closed schema for dropped](sql/upgrade-takes-a-table-in-a-closed-schema-for-dropped.md)
- [An upgraded view swapped day and month](sql/upgraded-view-swaps-day-and-month.md): a definition with no saved `DateStyle` was taken to have the usual one.
- [Some valid SQL was refused as if it were wrong](sql/valid-sql-is-called-wrong.md)
- [A view AS OF an old commit used today's aggregate](sql/view-as-of-an-old-commit-uses-todays-aggregate.md)
- [Tables that earlier builds made from a query still round (open)](sql/what-earlier-builds-defined.md) (**replaced**)
- [What the type NUMERIC broke](sql/what-numeric-broke.md)
- [WHERE did not guard a division by today's date](sql/where-no-longer-guards-a-division-by-todays-date.md)
- [The whole row of an outer join did not follow its key](sql/whole-row-of-an-outer-join-does-not-follow-its-key.md): Its marker was no column of the table.
- [Shapes on one meridian touched, though far apart](sql/zones-on-one-meridian-touch-though-far-apart.md): four signs of rounding noise looked like a crossing.

## storage
- [A question does not keep a former voter's log](storage/a-question-does-not-keep-a-log.md)
- [With two racks up, all three copies landed in one](storage/all-copies-land-in-one-of-two-racks.md)
- [`AS OF` did not find copies that had moved](storage/as-of-does-not-find-moved-copies.md)
- [A running backup did not find repaired files](storage/backup-does-not-find-repaired-files.md)
- [A commit counted damaged copies](storage/commit-counts-damaged-copies.md)
- [A commit fetched its lost copies one by one](storage/commit-fetches-lost-copies-one-by-one.md)
- [A commit failed though a live node had its file](storage/commit-waits-for-a-silent-voucher.md)
- [A crash after the manifest leaves no spare](storage/crash-after-manifest-leaves-no-spare.md)
- [A crashed node's temporary tables stayed until it returned](storage/crashed-nodes-temporary-tables-stay.md)
- [A delete removed an equal row that was inserted later](storage/delete-removes-an-equal-row-inserted-later.md)
- [Drains, one at a time, lost the past](storage/drains-one-at-a-time-lose-the-past.md): a drain ended when its node was switched off, 30 seconds before anyone copied the files that only the past needs.
- [Two drains that wait, and should](storage/drains-that-wait.md)
- [A table dropped just after a restore was gone for good](storage/drop-just-after-a-restore-cannot-be-undone.md)
- [An emptied leaver ended the drains of the last holders](storage/emptied-leaver-ends-the-drains-of-the-last-holders.md): a leaver that was up counted as a witness, though its disk was new.
- [Erased rows stay in a node's memory](storage/erased-rows-stay-in-memory.md): kept broadcasts and the planner's samples never expired, so deleted rows outlived `erase_within` in the heap.
- [Backups expired before their time](storage/expiry-deletes-backups-before-their-time.md)
- [An expiry failed as a backup finished](storage/expiry-fails-beside-a-backup.md)
- [One expiry failed another](storage/expiry-fails-its-neighbours.md)
- [One table's failed retention delayed the others'](storage/failed-retention-delays-other-tables.md)
- [On full disks, a delete freed nothing](storage/full-disks-free-nothing.md): a purge needed more room than a full disk keeps.
- [An idle delete outlasted the tiled file that had its rows](storage/idle-delete-outlasts-its-tiled-file.md)
- [Expiry deleted the last sound backup](storage/keep-deletes-the-last-sound-backup.md)
- [An idle large delete's copies outlasted an erasure](storage/large-deletes-copies-outlast-erasure.md)
- [A new cluster deleted another's backups](storage/new-cluster-expires-anothers-backups.md)
- [A node that was refilled while it ran could not start again](storage/node-refilled-while-running-cannot-restart.md)
- [A node with a read that hung never started](storage/node-with-a-hung-disk-never-starts.md)
- [A rewrite's note gave away a short default](storage/note-gives-away-a-short-default.md): its checksum of an added column's default could be tested against guesses.
- [Notes of rewrites left with their nodes](storage/notes-of-rewrites-are-not-repaired.md)
- [An old disk ended the drains of the last holders](storage/old-disk-ends-the-drains-of-the-last-holders.md): a node whose old disk lacked only retired files passed for a witness.
- [An old snapshot's files were not repaired](storage/old-snapshots-files-are-not-repaired.md)
- [One cut link stopped all deletion](storage/one-cut-link-stops-deletion.md)
- [One process moved saved rows beneath a late mount](storage/one-process-moves-saved-rows-beneath-a-late-mount.md): a start made a missing `--data` folder again, on the disk beneath.
- [Files that only an open transaction needs are not repaired](storage/open-transactions-files-are-not-repaired.md)
- [An override from a backup lost to an earlier override](storage/override-from-a-backup-loses-to-an-earlier-one.md) (**replaced**)
- [An override lost a tiled segment that had deleted rows](storage/override-loses-a-masked-tiled-segment.md)
- [An override that gave up a widening lost the table](storage/override-loses-a-table-after-a-given-up-widening.md)
- [A cluster's own backups were called another's](storage/own-backups-called-anothers.md)
- [A paused commit was saved with no copy](storage/paused-commit-is-saved-with-no-copy.md)
- [A drain ended a paused gateway's blocks](storage/paused-draining-gateway-loses-its-block.md)
- [A gateway that was paused for five minutes lost its snapshot](storage/paused-gateway-loses-its-snapshot.md) (**open**)
- [pg_dump leaves out partition keys and retention](storage/pg-dump-leaves-out-keys-and-retention.md)
- [A power cut after `up` emptied its files](storage/power-cut-after-up-empties-its-files.md): each small file was written in its own way, and those of `up` were never synced.
- [A rare lookup takes over a second beside long scans and a slow disk](storage/rare-lookup-waits-for-a-slow-disk.md) (**open**)
- [Repair waited for a replica that could not read](storage/repair-waits-for-replica-that-cannot-read.md)
- [A node with a replaced disk looked healthy for a moment](storage/replaced-disk-looks-healthy.md)
- [A restore skipped a backup that had lost its manifest](storage/restore-skips-a-backup-that-lost-its-manifest.md)
- [Retention deleted rows after it was reset](storage/retention-deletes-rows-after-it-was-reset.md)
- [Retention on a temporary table was never enforced](storage/retention-of-a-temporary-table-is-never-enforced.md)
- [A retention of a year deleted as 360 days](storage/retention-of-a-year-deletes-as-360-days.md)
- [Two former voters kept erased values](storage/returned-voter-keeps-erased-values.md)
- [A returning node copied erased rows back](storage/returning-node-spreads-erased-rows.md)
- [`salvage` misread the files of an altered table](storage/salvage-misreads-the-files-of-an-altered-table.md)
- [`salvage` refused enums and padded texts](storage/salvage-refuses-enums-and-padded-texts.md): it compared real types with those that a loader sends.
- [`salvage` revived a deleted -0](storage/salvage-revives-a-deleted-minus-zero.md): deleted rows were known by a key's hash, in which 0 and -0 are one.
- [`salvage` saved NULLs for a purged column](storage/salvage-saves-nulls-for-a-purged-column.md)
- [Scans get half the rate of several disks, and share no reads when far apart](storage/several-disks-give-half-their-rate.md) (**open**)
- [A node with a stalled disk did not stop](storage/sigterm-leaves-a-node-running-on-a-stalled-disk.md): its own steps had deadlines, but Java's exit then waited to delete Ratis's lock file.
- [A silent node kept erased rows on running nodes](storage/silent-gateway-keeps-erased-rows-on-running-nodes.md)
- [A machine that is switched off keeps files from being deleted](storage/silent-machine-keeps-files.md) (**open**)
- [Swapped disks made nodes delete every copy](storage/swapped-disks-delete-every-copy.md)
- [A temporary table made `system.nodes` need the catalog](storage/temporary-table-hides-system-nodes-in-an-outage.md)
- [Three leavers that were off took the past with them](storage/three-leavers-that-are-off-take-the-past.md): only nodes that were up were asked, and none of them knew of the file.
- [Two blocks deleted one row, and a later equal row was lost](storage/two-blocks-delete-one-row-and-a-later-equal-row-is-lost.md)
- [Two drains at once could leave four nodes up](storage/two-drains-leave-four-nodes-up.md)
- [Two nodes ran on one folder](storage/two-nodes-share-one-folder.md)
- [Two old disks ended the drain of the last holder](storage/two-old-disks-end-a-drain.md): a drain ended because no node complained. It now ends only when the files have been found.
- [Updates kept retention from deleting anything](storage/updates-keep-retention-from-deleting-anything.md)
- [After an upgrade, a dead node's drain waited for the whole window](storage/upgrade-makes-a-dead-nodes-drain-wait-the-window.md): the rule that caused it has been deleted. No release had it.
- [A wiped holder ended the drains of the last holders](storage/wiped-holder-ends-the-drains-of-the-last-holders.md): any node that stayed and was up counted as a witness, whatever had become of its disk.
- [A woken session dropped a permanent index](storage/woken-session-drops-a-permanent-index.md)
- [A write on two racks stayed in one](storage/write-on-two-racks-stays-in-one.md)

## testing
- [A dead disk's folder was made again](testing/a-dead-disks-folder-was-made-again.md): a test's fault took two steps, and between them the node made a new folder where the old one had been.
- [A first commit taught no way round](testing/a-first-commit-taught-no-way-round.md): a commit that ended before its receipt taught a cut node no detour; now it notes the last relay that it called.
- [A hung disk seemed to cost more copies than it had](testing/a-hung-disk-seemed-to-cost-more-copies-than-it-had.md): the test's pipes have no size, so the balancer filled the disk that it had listed.
- [An early file was taken for a late one](testing/an-early-file-was-taken-for-a-late-one.md): a test listed a disk twice and took the difference for a new table's files, while the balancer moved others there.
- [Bystanders passed for work that went on after a cancel](testing/bystanders-passed-for-work-that-went-on.md)
- [`LargeGraphTest` raced the clock](testing/large-graph-test-raced-the-clock.md): it wanted a closure of five million edges within eight seconds.
- [A checkout ran the commands of its earlier release](testing/old-jars-shadow-a-new-release.md)
- [The test of the day on disk lacks a figure](testing/the-day-on-disk-lacks-a-figure.md): the test asked for a figure that only some seeds give on a slow machine, and took its seed from the clock.
- [The soak could not read its own join in time](testing/the-soak-could-not-read-its-own-join.md)
- [The soak counted files too soon](testing/the-soak-counted-files-too-soon.md)
- [The soak's heap levelled off late](testing/the-soaks-heap-levels-off-late.md)
- [The working day lost its record after its last phase](testing/working-day-loses-its-record.md)

## writes
- [A source that is behind slows down](writes/a-source-that-is-behind-slows-down.md): once a commit took over 500 ms, each commit saved one poll of one partition, however large the backlog.
- [Appending blocks deadlocked over an identity](writes/appending-blocks-deadlock-over-an-identity.md): A table without keys counted as having too many to keep, so its commit locked it.
- [One block saved a primary key twice](writes/block-saves-a-primary-key-twice.md): rows that workers stored overtook rows that waited in memory.
- [A commit needed the owner to save an identity](writes/commit-needs-the-owner-to-save-an-identity.md): A block's own counter was saved as an ALTER by its last writer.
- [On eight nodes, commits and the queries beside them are slower than in the last release](writes/commits-on-eight-nodes-are-slower.md): with events arriving, commits took three times as long as at 0171020f, and queries' p99 up to twice. The causes were the wait for company and the keepers of dashboards, and small clusters now have neither.
- [Compaction failed a REPEATABLE READ upsert](writes/compaction-fails-a-repeatable-read-upsert.md): a look at the latest state moved the block's deletes out of its own snapshot.
- [Making sure of a table took its load id](writes/create-if-not-exists-takes-a-load-id.md) (**replaced**)
- [DO NOTHING dropped a row whose key its block had freed](writes/do-nothing-drops-a-row-whose-key-the-block-freed.md): a replaced row that upkeep had moved was taken for another.
- [DO NOTHING gave way to a row that was never saved](writes/do-nothing-gives-way-to-a-row-that-is-never-saved.md): a statement that had counted 0 was forgotten, even if its own block's upsert had been in its way.
- [A duplicate key went unreported before a ROLLBACK](writes/duplicate-key-is-not-reported-in-its-batch.md): the keys of inserts were looked up only before reads, writes and commits.
- [An empty write let a repeat drop confirmed rows](writes/empty-write-lets-a-repeat-drop-confirmed-rows.md) (**replaced**)
- [A filtered COPY could not be repeated into an identity](writes/filtered-copy-cannot-be-repeated-into-an-identity.md): The checksum was corrected for rows that were then left out.
- [A first DROP is called already saved](writes/first-drop-is-called-already-saved.md) (**replaced**)
- [A first swap was called already saved](writes/first-swap-is-called-already-saved.md) (**replaced**)
- [The first try of a load was called already saved](writes/first-try-of-a-load-is-called-already-saved.md) (**replaced**)
- [A full identity had good messages rejected](writes/full-identity-rejects-good-messages.md): its overflow was blamed on whichever message came next.
- [A held key stalled the inserts of other keys](writes/held-key-stalls-inserts-of-other-keys.md): a group waited for all its members' keys, and a busy block never lost one.
- [An identity that was added again repeated a kept value](writes/identity-added-again-repeats-a-kept-value.md): Only a restart expected no new rows.
- [An INSERT behind LOCK TABLE saved stale rows](writes/insert-behind-a-table-lock-saves-stale-rows.md): it read first, and waited afterwards.
- [An INSERT in a block missed a confirmed ALTER](writes/insert-in-a-block-misses-a-confirmed-alter.md)
- [INSERT ... SELECT ... RETURNING drew no trailing identity](writes/insert-select-returning-draws-no-identity.md): whether a column was left out was guessed from the plan's shape.
- [A JSON key of a nested field was rejected](writes/json-key-of-a-nested-field-is-rejected.md): the key was searched by the value's whole path.
- [A session that had lost its advisory lock dropped a table](writes/lapsed-lock-holder-drops-a-table.md): a lone definition went to the catalog without its session's locks.
- [A very large delete conflicts with changes to other rows](writes/large-delete-conflicts-with-other-rows.md)
- [Lazy repeats in a marked SIMILAR pattern were refused](writes/lazy-repeats-in-a-marked-similar-pattern.md)
- [A load could not be repeated into an identity column](writes/load-cannot-be-repeated-into-an-identity-column.md): A repeat drew other ids, which counted as other rows.
- [A load id went to an unrelated write](writes/load-id-goes-to-unrelated-write.md) (**replaced**)
- [Random histories saved a load twice](writes/load-ids-under-random-histories.md) (**replaced**)
- [`load` said "Saved 2 rows" and added none](writes/load-says-saved-and-adds-nothing.md)
- [A lock deadlocked a block that copied twice](writes/lock-deadlocks-a-block-that-copies-twice.md): a block waited for a lock on a table that it had read before that lock was granted.
- [A lock of two tables and an ordinary block stopped each other](writes/lock-of-two-tables-stalls-on-an-ordinary-block.md): the lock passed one of the block's writes and waited for the other, while the block's commit waited for it.
- [A lock passed an upsert that was sent without BEGIN](writes/lock-passes-an-upsert-sent-without-begin.md): a listed upsert is blind only while all of it can still be resolved at the commit.
- [A locked table starved other sources](writes/locked-table-starves-other-sources.md): readers that waited for a lock kept their turns to fetch.
- [Locks in a row kept a write out for ever](writes/locks-in-a-row-keep-a-write-out.md): a write without a `BEGIN` waited for the table to be free, and had no place in its queue.
- [A lone setval was not run again](writes/lone-setval-is-not-run-again.md): It never knew that it was its whole transaction.
- [A message without one table's members was called bad](writes/message-without-its-members-is-called-bad.md): a rule against wrapped messages was applied to each table by itself.
- [An old load id of a dropped user was saved twice](writes/old-load-id-of-a-dropped-user-is-saved-twice.md)
- [An old load that was repeated onto a key was called unsaved](writes/old-load-repeated-onto-a-key-is-called-unsaved.md): the gateway did not know earlier releases' load ids for repeats.
- [One writer could use up everybody's load ids](writes/one-user-fills-the-load-ids.md)
- [An ordered preparation was called saved](writes/ordered-preparation-is-called-saved.md) (**replaced**)
- [pandas saved a frame twice under one load id](writes/pandas-commits-before-its-rows.md) (**replaced**)
- [Paused loads held up every COPY](writes/paused-loads-block-every-copy.md)
- [A policy shuffled an INSERT's rows and their ids](writes/policy-shuffles-an-inserts-rows-and-their-ids.md): nothing kept the order of a write's rows across a join or a union.
- [A prepared load was called saved, though it never was](writes/prepared-load-is-called-saved-though-it-never-was.md) (**replaced**)
- [Some writes were refused needlessly, or with the wrong error](writes/refusals-after-the-load-id-fixes.md) (**replaced**)
- [A repeat by another user is saved again](writes/repeat-by-another-user-is-saved-again.md) (**replaced**)
- [A repeat could not fill a temporary table with a key](writes/repeat-cannot-fill-a-keyed-temporary-table.md): every table was taken for the repeat's.
- [A repeat could not see its staging table](writes/repeat-cannot-see-its-staging-table.md) (**replaced**)
- [A repeat dropped a column that its first try had added](writes/repeat-drops-a-column-that-its-first-try-added.md) (**replaced**)
- [A repeat dropped a source that was made again](writes/repeat-drops-a-source-that-was-made-again.md) (**replaced**)
- [A repeat dropped an inbox that its first try made itself](writes/repeat-drops-an-inbox-that-its-first-try-made-itself.md) (**replaced**)
- [A repeat drops its own column, and is called saved](writes/repeat-drops-its-own-column-and-is-called-saved.md) (**replaced**)
- [A repeat dropped its own rows, though their source was gone](writes/repeat-drops-its-rows-though-their-source-is-gone.md) (**replaced**)
- [A repeat dropped what its first try had missed](writes/repeat-drops-what-its-first-try-missed.md) (**replaced**)
- [A repeat in another form was saved twice, or refused](writes/repeat-in-another-form.md) (**replaced**)
- [After ALTER TABLE, a repeat was called other rows](writes/repeat-of-a-load-is-called-other-rows-after-alter-table.md)
- [The repeat of an empty load dropped later rows](writes/repeat-of-an-empty-load-drops-later-rows.md) (**replaced**)
- [The repeat of an empty load dropped later values](writes/repeat-of-an-empty-load-drops-later-values.md) (**replaced**)
- [The repeat of an empty load is not called saved](writes/repeat-of-an-empty-load-is-not-called-saved.md) (**replaced**)
- [The repeat of an old load dropped later rows](writes/repeat-of-an-old-load-drops-later-rows.md) (**replaced**)
- [A repeat saw its rows twice](writes/repeat-sees-its-rows-twice.md) (**replaced**)
- [A repeat saw none of its own rows](writes/repeat-sees-none-of-its-own-rows.md) (**replaced**)
- [A repeat set rows aside and dropped them](writes/repeat-sets-rows-aside-and-drops-them.md) (**replaced**)
- [A repeat through a temporary table was refused](writes/repeat-through-a-temporary-table-is-refused.md)
- [A repeat truncates the table that took its name](writes/repeat-truncates-the-table-that-took-its-name.md) (**replaced**)
- [A repeat under REPEATABLE READ was called unsaved](writes/repeat-under-repeatable-read-is-called-unsaved.md): the load id was looked for in the old snapshot, and the keys in the latest.
- [A REPEATABLE READ block changed things by their old names](writes/repeatable-read-block-changes-columns-by-their-old-names.md)
- [REPEATABLE READ called a deleted key a duplicate](writes/repeatable-read-calls-a-deleted-key-a-duplicate.md): the key was looked up only in the old snapshot.
- [A COPY without a last line break could not be repeated](writes/repeated-copy-is-refused.md) (**replaced**)
- [Repeated long texts blocked compaction, and a drain](writes/repeated-long-texts-block-compaction-and-drain.md)
- [Reading a topic again doubled rows](writes/rereading-a-topic-doubles-rows.md): a `TRUNCATE` did not take a new start of a source for filling its table again.
- [A restarted identity repeated a kept value](writes/restarted-identity-repeats-a-kept-value.md): Rows that came beside a restart kept their old numbers.
- [Deletes that were rolled back made a small one conflict](writes/rolled-back-deletes-make-a-one-row-delete-conflict.md)
- [A rolled-back key failed the rest of its block](writes/rolled-back-key-fails-the-rest-of-its-block.md): the block remembered its keys by ordinals that `ROLLBACK TO` had taken away.
- [A rolled-back migration left a key unenforced](writes/rolled-back-migration-leaves-a-key-unenforced.md): hashes of keys were cached by ordinals, which a rollback gives back.
- [A savepoint hid a failure from the load id](writes/savepoint-hides-a-failure-from-a-load-id.md) (**replaced**)
- [A second key rejected a message by where its batch ended](writes/second-key-rejects-by-where-a-batch-ends.md): only the last row for each primary key in a batch met the other keys.
- [Under REPEATABLE READ, setval added to the counter](writes/setval-is-ignored-under-repeatable-read.md): A counter that was unused in the snapshot was moved on by a distance.
- [The shell left its load id behind](writes/shell-leaves-its-load-id-behind.md)
- [A slow gateway forgot the load id in a read](writes/slow-gateway-forgets-the-load-id-in-a-read.md)
- [A source that gave up its turn needed every leader](writes/source-that-gave-up-its-turn-needs-every-leader.md): each new consumer began with a check that one offline partition fails.
- [A star beside an advisory lock locked another key](writes/star-beside-an-advisory-lock-locks-another-key.md): a star was counted as one column.
- [A stranger made a first load pass for saved](writes/stranger-makes-a-first-load-pass-for-saved.md) (**replaced**)
- [A stranger marked a table by CREATE TABLE IF NOT EXISTS](writes/stranger-marks-a-table-by-create-if-not-exists.md) (**replaced**)
- [A subscription missed upserts that shared a commit](writes/subscription-misses-upserts-that-share-a-commit.md): a group of transactions wrote only each key's last version.
- [LOCK TABLE did not wait for an open write](writes/table-lock-does-not-wait-for-an-open-write.md): the catalog knew nothing of writes that were not committed.
- [A tombstone deleted the row of another key](writes/tombstone-deletes-the-row-of-another-key.md): a fix guessed that a path's last step names the key's member.
- [A tombstone missed a rounded key](writes/tombstone-misses-a-rounded-key.md): a row's key was rounded to its column, and a message's key was not.
- [A lone TRUNCATE behind a lock left the holder's rows](writes/truncate-behind-a-lock-leaves-the-holders-rows.md): a write counted as blind unless it said that it read, and `TRUNCATE` did not say so.
- [Two reloads by TRUNCATE doubled a table](writes/two-reloads-by-truncate-double-a-table.md)
- [An undropped table drew an identity value again](writes/undropped-table-draws-an-identity-value-again.md): A block's own counter was saved as an ALTER, which a dropped table cannot take.
- [Upserts after a large delete deleted rows that nobody named](writes/upsert-after-a-large-delete-deletes-other-rows.md): positions in a file were read as positions in the block's own copy of it.
- [An upsert in parts conflicted with compaction](writes/upsert-in-parts-conflicts-with-compaction.md): to learn a part's segments, it laid its block over the latest catalog.
- [Commits that upsert waited behind long scans](writes/upserts-wait-behind-long-scans.md): such a commit had holders read back the files that it had just shipped, as upkeep. Its search for keys read one segment at a time, and three times over.
- [Another user's load id swallowed a load](writes/user-without-role-swallows-a-load.md) (**replaced**)
- [A deadlock of a write and an advisory lock never ended](writes/write-behind-a-lock-deadlocks-for-ever.md): lone writes and commits waited outside the catalog's graph, and relied on a lease that never lapsed.
- [A write is called complete before it is saved (open)](writes/write-is-complete-before-its-sync.md) (**no fix**)
- [A write was saved long after its client had hung up](writes/write-is-saved-long-after-its-client-hung-up.md): a statement that slept never looked for its client.
- [A write lost its values when a column was rebuilt](writes/write-loses-its-values-when-a-column-is-rebuilt.md)
- [A write passes a lock on a table that it only reads](writes/write-passes-a-lock-on-its-source.md): Only its target's locks were asked.
- [Dropping a renamed column hid the rename from a write](writes/write-to-a-renamed-and-dropped-column-commits-without-its-values.md)
- [A written NULL became a swapped column's default](writes/written-null-becomes-the-default-of-a-swapped-column.md)
