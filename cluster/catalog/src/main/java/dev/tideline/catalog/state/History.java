package dev.tideline.catalog.state;

import dev.tideline.columns.wire.MalformedException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;
import org.pcollections.TreePVector;

/**
 * The catalog, and what it must remember to apply each command once: recent outcomes, and the first
 * parts of large commands. Immutable. Every entry adds one to the version, whatever else it does.
 */
public final class History {
    public static final History EMPTY =
            new History(CatalogState.EMPTY, Recent.empty(), TreePMap.empty(), Lineage.EMPTY, Timeline.EMPTY);

    /** The outcome of a large command whose first parts had to make way for those of others, or were erased. It may be sent anew. */
    public static final Outcome CROWDED_OUT = new Outcome.NotSaved("the catalog is busy with other large commits");

    /** For how many versions an outcome is kept. A retry that comes later is not applied. */
    static final int REMEMBERED_VERSIONS = 10_000;

    record Unfinished(long since, List<byte[]> parts) {}

    private final CatalogState state;
    final Recent<String, Outcome> outcomes;
    final PSortedMap<String, Unfinished> unfinished;
    private final Lineage lineage;
    private final Timeline timeline;
    private List<Deletion> deletions = List.of();
    private List<Insertion> insertions = List.of();
    private RecentDrops drops = RecentDrops.NONE;
    private boolean isRoutine;
    private boolean keptDefinitions;

    History(
            CatalogState state,
            Recent<String, Outcome> outcomes,
            PSortedMap<String, Unfinished> unfinished,
            Lineage lineage,
            Timeline timeline) {
        this.state = state;
        this.outcomes = outcomes;
        this.unfinished = unfinished;
        this.lineage = lineage;
        this.timeline = timeline;
    }

    public static History decode(List<byte[]> image) {
        return Image.decode(image);
    }

    /** Parts of moderate size, which must not be changed. */
    public List<byte[]> encode() {
        return Image.encode(this);
    }

    public CatalogState state() {
        return state;
    }

    public long version() {
        return state.version();
    }

    /** What the entry that made it deleted. No image has these. */
    public List<Deletion> deletions() {
        return deletions;
    }

    /** Likewise, what it inserted. */
    public List<Insertion> insertions() {
        return insertions;
    }

    /** Whether the entry that made it was {@link Routine}. False of an image. */
    public boolean isRoutine() {
        return isRoutine;
    }

    /** Whether the entry that made this version surely changed no definition, user or lock. False after an image. */
    public boolean keptDefinitions() {
        return keptDefinitions;
    }

    /** No image has these either. */
    public RecentDrops recentDrops() {
        return drops;
    }

    public Lineage lineage() {
        return lineage;
    }

    public Timeline timeline() {
        return timeline;
    }

    public Tip tip() {
        return lineage.tip();
    }

    /** It rises with each override. */
    public long era() {
        return tip().position().era();
    }

    public Optional<Outcome> outcome(String id) {
        return Optional.ofNullable(outcomes.get(id));
    }

    /** The leader asks this before it logs an entry, since nobody could get past one that cannot be read. */
    public void requireReadable(Entry entry) {
        if (entry.part() + 1 == entry.parts() && outcomes.get(entry.id()) == null) {
            List<byte[]> earlier = earlierParts(unfinished, entry);
            if (earlier.size() != entry.part()) {
                throw new MalformedException("A command's first parts are missing");
            }
            command(TreePVector.from(earlier).plus(entry.bytes()));
        }
    }

    /** Throws {@link MalformedException} if this build cannot read the command. Skipping it would lose a commit. */
    public History apply(Entry entry) {
        long horizon = version() - REMEMBERED_VERSIONS;
        Recent<String, Outcome> remembered = outcomes.forgetBefore(horizon);
        PSortedMap<String, Unfinished> open = unfinishedSince(horizon);
        for (String id : beyondBudget(open)) {
            open = open.minus(id);
            remembered = remembered.plus(id, CROWDED_OUT, version() + 1);
        }
        List<byte[]> earlier = earlierParts(open, entry);
        Lineage chained = lineage.after(entry);
        if (entry.since() < horizon || remembered.get(entry.id()) != null || entry.part() != earlier.size()) {
            return successor(entry, tick(entry), remembered, open, chained);
        }
        List<byte[]> parts = TreePVector.from(earlier).plus(entry.bytes());
        if (parts.size() < entry.parts()) {
            return successor(
                    entry,
                    tick(entry),
                    remembered,
                    open.plus(entry.id(), new Unfinished(entry.since(), parts)),
                    chained);
        }
        Command command = command(parts);
        CatalogState.Step step = state.apply(command, clockOf(entry));
        if (command instanceof Command.EraseLeftovers(List<String> ids, long _)
                && !step.outcome().hasRefusal()) {
            for (String id : ids.stream().filter(open::containsKey).distinct().toList()) {
                open = open.minus(id);
                remembered = remembered.plus(id, CROWDED_OUT, version() + 1);
            }
        }
        History next = successor(
                entry,
                step.state(),
                remembered.plus(entry.id(), step.outcome(), version() + 1),
                open.minus(entry.id()),
                step.outcome().hasRefusal() && chainsRefusals(entry) ? chained.refused() : chained);
        next.isRoutine = step.outcome() instanceof Outcome.Saved && Routine.is(command);
        next.keptDefinitions = Routine.keptDefinitions(command, state, step.state());
        next.deletions = step.deletions();
        next.insertions = step.insertions();
        next.drops = drops.plus(step.drops());
        return next;
    }

    private History successor(
            Entry entry,
            CatalogState after,
            Recent<String, Outcome> remembered,
            PSortedMap<String, Unfinished> open,
            Lineage chained) {
        boolean hasRestored = !after.restoration().equals(state.restoration());
        History next = new History(after, remembered, open, chained, timeline.after(tip(), entry, hasRestored));
        next.drops = drops;
        return next;
    }

    /** Earlier builds hashed the entries alone, and what they logged must keep its hash. */
    private boolean chainsRefusals(Entry entry) {
        return entry.stamp() != null && Revisions.allHave(state, 2);
    }

    private PSortedMap<String, Unfinished> unfinishedSince(long horizon) {
        PSortedMap<String, Unfinished> open = unfinished;
        for (var command : unfinished.entrySet()) {
            if (command.getValue().since() < horizon) {
                open = open.minus(command.getKey());
            }
        }
        return open;
    }

    /** The commands that must make way. The oldest go first, since their senders may have died. */
    private List<String> beyondBudget(PSortedMap<String, Unfinished> open) {
        if (open.isEmpty()) {
            return List.of();
        }
        List<String> newestFirst = new ArrayList<>(open.keySet());
        newestFirst.sort(Comparator.comparingLong(id -> -open.get(id).since()));
        long room = Budget.of(state.members()).mostUnfinishedParts();
        for (int kept = 0; kept < newestFirst.size(); kept++) {
            room -= open.get(newestFirst.get(kept)).parts().size();
            if (room < 0) {
                return newestFirst.subList(kept, newestFirst.size());
            }
        }
        return List.of();
    }

    private long clockOf(Entry entry) {
        return entry.clockMillis() + state.restoration().clockShiftMillis();
    }

    private CatalogState tick(Entry entry) {
        return state.apply(new Command.Nothing(), clockOf(entry)).state();
    }

    private static List<byte[]> earlierParts(PSortedMap<String, Unfinished> open, Entry entry) {
        return open.containsKey(entry.id()) ? open.get(entry.id()).parts() : List.of();
    }

    private static Command command(List<byte[]> parts) {
        return Entry.COMMANDS.decode(Entry.joined(parts));
    }
}
