package dev.tideline.catalog.state;

import static dev.tideline.catalog.state.Refusal.require;

import dev.tideline.catalog.state.Command.AbortUpload;
import dev.tideline.catalog.state.Command.BeginUpload;
import dev.tideline.catalog.state.Command.ChangeReplicas;
import dev.tideline.catalog.state.Command.ChangeVoter;
import dev.tideline.catalog.state.Command.CommitLoad;
import dev.tideline.catalog.state.Command.CreateAggregate;
import dev.tideline.catalog.state.Command.CreateAndLoad;
import dev.tideline.catalog.state.Command.CreateTable;
import dev.tideline.catalog.state.Command.DropAggregate;
import dev.tideline.catalog.state.Command.DropTable;
import dev.tideline.catalog.state.Command.Found;
import dev.tideline.catalog.state.Command.Join;
import dev.tideline.catalog.state.Command.MergeSegments;
import dev.tideline.catalog.state.Command.Nothing;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What each command does. A rule throws a {@link Refusal}, which discards all that it had changed. */
final class CommandRules {
    private final CatalogDraft draft;
    private final DefinitionRules definitions;
    private final UploadRules uploading;
    private final CommitRules commits;

    private CommandRules(CatalogDraft draft) {
        this.draft = draft;
        this.definitions = new DefinitionRules(draft);
        this.uploading = new UploadRules(draft);
        this.commits = new CommitRules(draft, definitions, uploading);
    }

    static CatalogState.Step apply(CatalogState before, Command command, long clockMillis) {
        long version = before.version() + 1;
        if (!(command instanceof Command.Together(List<Command> commands)) || commands == null) {
            return apply(before, command, version, clockMillis);
        }
        CatalogState state = new CatalogDraft(before, version, clockMillis).state();
        List<Outcome> outcomes = new ArrayList<>();
        List<Insertion> insertions = new ArrayList<>();
        for (Command each : commands) {
            CatalogState.Step step = apply(state, Command.Together.admits(each) ? each : command, version, clockMillis);
            state = step.state();
            outcomes.add(step.outcome());
            insertions.addAll(step.insertions());
        }
        return new CatalogState.Step(state, new Outcome.Each(outcomes), List.of(), insertions, List.of());
    }

    private static CatalogState.Step apply(CatalogState before, Command command, long version, long clockMillis) {
        try {
            WellFormed.check(command);
            if (command instanceof Command.OnBehalf(Rights asker, Command.Restore restore, boolean _)) {
                asker.check(before);
                return restore(before, restore, version, clockMillis);
            }
            CatalogDraft draft = new CatalogDraft(before, version, clockMillis);
            return draft.finish(new CommandRules(draft).run(command));
        } catch (Refusal refusal) {
            return new CatalogDraft(before, version, clockMillis).finish(refusal.outcome());
        } catch (RuntimeException bug) {
            if (isThisNodesTrouble(bug)) {
                throw bug;
            }
            // A logged command is replayed for ever, so it must never stop a node. Should the bug be this node's alone,
            // its lineage will differ from the others'.
            String message = "a malformed command raised " + bug.getClass().getName();
            return new CatalogDraft(before, version, clockMillis)
                    .finish(new Outcome.Refused(SqlState.INTERNAL, message));
        }
    }

    /** It begins from the backup's state, so only what belongs to this cluster is named. */
    private static CatalogState.Step restore(
            CatalogState before, Command.Restore restore, long version, long clockMillis) {
        CatalogState content = RestoreRules.content(restore, before);
        CatalogDraft draft = new CatalogDraft(content, version, content.clockMillis());
        draft.identity = before.identity();
        draft.members = before.members();
        draft.settled = before.settled;
        draft.audited = before.audited();
        draft.uploads = CatalogState.EMPTY.uploads();
        draft.views = content.views.withLossAt(version);
        draft.registry = content.registry.after(new Restoration(
                content.restoration().idBase() + content.version(),
                before.restoration().clockShiftMillis() + content.clockMillis() - clockMillis));
        if (restore.keepsPast()) {
            draft.adopt(draft.pastRules().advance());
        }
        Budget.of(draft.members).checkGrowth(before, draft.state(), false);
        return draft.finish(draft.saved(0));
    }

    private static boolean isThisNodesTrouble(Throwable failure) {
        return failure instanceof VirtualMachineError
                || failure instanceof SqlException error
                        && (error.state() == SqlState.CANCELLED || error.state() == SqlState.RESOURCE_LIMIT)
                || failure.getCause() != null && isThisNodesTrouble(failure.getCause());
    }

    static CatalogState preview(
            CatalogState before, List<TransactionStep> steps, Rights rights, Optional<LatestGrants> latest) {
        CatalogDraft draft = new CatalogDraft(before, before.version(), before.clockMillis());
        draft.rights = rights;
        draft.latest = latest;
        steps.forEach(new CommandRules(draft).commits::take);
        return draft.state();
    }

    private Outcome run(Command command) {
        return switch (command) {
            case Nothing _ -> {
                draft.adopt(draft.pastRules().advance());
                yield draft.saved(0);
            }
            case Command.EraseLeftovers erase -> {
                Leftovers.tablesOnceErased(draft.tables, erase.termsBeforeMillis())
                        .forEach(table -> draft.tables = draft.tables.redefine(table));
                yield draft.saved(0);
            }
            case Command.TakeLock take -> new LockRules(draft).take(take);
            case Command.KeepLocks keep -> new LockRules(draft).keep(keep);
            case Command.DrawIdentities draw -> IdentityColumn.draw(draw, draft);
            case Command.KeepPast _ -> {
                draft.adopt(draft.pastRules().keepForResuming());
                yield draft.saved(0);
            }
            case CreateTable create -> draft.saved(definitions.create(create, draft.newId()));
            case DropTable(List<String> names, boolean ifExists, boolean cascade) ->
                definitions.drop(names, ifExists, cascade);
            case Command.DeclareScale declare -> definitions.declareScale(declare);
            case Command.MarkOldDefinitions(long firstChained) -> {
                OldDefinitions old = new OldDefinitions(draft.members);
                draft.tables = old.marked(draft.tables, firstChained);
                draft.views = old.marked(draft.views);
                yield draft.saved(0);
            }
            case Command.MarkUnnamedStars _ -> {
                draft.views = UnnamedStars.marked(draft.views, draft.members);
                yield draft.saved(0);
            }
            case Command.TieConstants(List<ConstantTie> ties) -> {
                ties.forEach(tie -> draft.adopt(tie.appliedTo(draft.directory())));
                yield draft.saved(0);
            }
            case BeginUpload begin -> uploading.begin(begin);
            case Command.Together _ -> throw new Refusal(SqlState.INTERNAL, "only commits of rows can share an entry");
            case Command.Restore _ -> throw new Refusal(SqlState.INTERNAL, "only a user can ask for a restore");
            case AbortUpload(long upload) -> uploading.abort(upload);
            case Command.NoteOriginals note -> uploading.noteOriginals(note);
            case Command.ExpireUpload(long upload) -> uploading.expire(upload);
            case CommitLoad load when new EarlierLoads(draft).isKnown(load.loadId()) -> commits.repeat(load.upload());
            case CommitLoad load -> commits.load(load.upload(), load.table(), load.segments(), load.loadId());
            case CreateAndLoad load
            when new EarlierLoads(draft).isKnown(load.loadId()) -> commits.repeat(load.upload());
            case CreateAndLoad load ->
                commits.load(
                        load.upload(), definitions.create(load.table(), draft.newId()), load.segments(), load.loadId());
            case MergeSegments merge -> uploading.merge(merge);
            case Command.DealSegments deal -> uploading.deal(deal);
            case ChangeReplicas change -> uploading.changeReplicas(change);
            case Join(String host, int port) -> join(host, port);
            case Found founding -> found(founding);
            case Command.FinishDrain(int node, long _) when holdsAnything(node) -> draft.saved(node);
            case Command.Repost repost -> {
                draft.members = new MemberRules(draft.members, draft.version).after(repost);
                draft.uploads = Vouching.uploadsAfter(repost, draft.uploads, draft.version);
                yield draft.saved(repost.node());
            }
            case Command.SpareVoters _ -> {
                draft.members = SparedVoters.after(draft.members, draft.version);
                yield draft.saved(0);
            }
            case ChangeVoter change -> changeVoter(change);
            case CreateAggregate(String name, byte[] definition) -> definitions.createAggregate(name, definition);
            case Command.ChangeUsers(Users.Change change) -> {
                definitions.changeUsers(change, draft.newId());
                yield draft.saved(0);
            }
            case Command.ChangeObjects(ObjectChange change) -> {
                definitions.changeObjects(change, draft.newId());
                yield draft.saved(0);
            }
            case Command.ChangeSources(SourceChange change) -> {
                new SourceRules(draft).apply(change, draft.newId());
                yield draft.saved(0);
            }
            case DropAggregate(String name, boolean ifExists) -> definitions.dropAggregate(name, ifExists);
            case Command.CreateView create -> definitions.createView(create, draft.newId());
            case Command.DropView drop -> definitions.dropViews(drop);
            case Command.CommitTransaction commit when commits.isRepeat(commit) -> commits.repeat(commit.upload());
            case Command.CommitTransaction commit -> commits.commit(commit);
            case Command.SharedCommit shared -> share(shared);
            case Command.Withdraw withdraw -> SettledMembers.withdraw(withdraw, draft);
            case Command.Audited(AuditEvent event, Command change) -> {
                definitions.changeUsers(new Users.Note(event), 0);
                yield run(change);
            }
            case Command.UnderLocks(List<Long> locks, Command change) -> {
                locks.forEach(id -> commits.requireStillTrue(new Premise.HoldsLock(id)));
                yield run(change);
            }
            case Command.OnBehalf(Rights asker, Command change, boolean dropsFreely) ->
                onBehalf(asker, change, dropsFreely);
        };
    }

    private Outcome onBehalf(Rights asker, Command change, boolean dropsFreely) {
        CatalogState before = draft.state();
        asker.check(before);
        draft.rights = asker;
        Outcome outcome = run(change);
        Budget.of(draft.members).checkGrowth(before, draft.state(), dropsFreely);
        return outcome;
    }

    private Outcome share(Command.SharedCommit shared) {
        for (CommitMember member : shared.members()) {
            draft.rights = Rights.OPERATOR;
            require(
                    CommitMember.admits(member.command())
                            && draft.settled.isOpen(member, draft.version)
                            && CommitMember.savesAnew(run(member.command())),
                    "a transaction has left the commit that it shared");
            draft.heldForMembers.clear();
            draft.heldForMembers.addAll(member.premises());
        }
        draft.heldForMembers.clear();
        draft.isShared = true;
        SettledMembers.save(shared.members(), draft);
        return onBehalf(Rights.OPERATOR, shared.rows(), false);
    }

    private boolean holdsAnything(int node) {
        return draft.tables.byId().values().stream()
                .flatMap(table -> table.snapshot().pages())
                .anyMatch(page -> page.isHeldBy(node));
    }

    private Outcome join(String host, int port) {
        require(!draft.members.isEmpty(), "the cluster has not been founded");
        for (Member member : draft.members) {
            if (member.host().equals(host) && member.port() == port) {
                return new Outcome.Saved(draft.version, member.number(), true);
            }
        }
        List<Member> grown = new ArrayList<>(draft.members);
        var posting = new Member.Posting(draft.version, Member.NO_RACK, Member.Duty.ACTIVE);
        // Until it says otherwise, so that a newcomer holds nobody back.
        int revision = Member.commonRevision(draft.members);
        grown.add(new Member(draft.members.size(), host, port, false, List.of(posting), revision, 0, false, 0));
        draft.members = List.copyOf(grown);
        return draft.saved(draft.members.size() - 1);
    }

    private Outcome found(Found founding) {
        if (draft.members.isEmpty()) {
            draft.identity = founding.identity();
            draft.members = List.copyOf(founding.members());
        }
        return draft.saved(0);
    }

    private Outcome changeVoter(ChangeVoter change) {
        List<Integer> voters =
                draft.members.stream().filter(Member::voter).map(Member::number).toList();
        require(voters.equals(change.expected()), "the voters have changed meanwhile");
        // Reads have counted on the other four to stay.
        require(
                draft.members.stream().noneMatch(Member::changesSeat)
                        || (!change.voter() && draft.members.get(change.node()).changesSeat()),
                "a voter is being replaced");
        List<Integer> changing =
                change.replaced().map(leaver -> List.of(leaver, change.node())).orElse(List.of());
        require(
                changing.isEmpty()
                        || (change.voter() && voters.contains(changing.getFirst()) && !voters.contains(change.node())),
                "only a new voter can replace one");
        List<Member> changed = new ArrayList<>(draft.members);
        changed.set(change.node(), draft.members.get(change.node()).withVote(change.voter()));
        changed.replaceAll(member -> member.withSeatChanging(changing.contains(member.number())));
        draft.members = List.copyOf(changed);
        return draft.saved(change.node());
    }
}
