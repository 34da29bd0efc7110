package dev.tideline.storage;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.LoadScope;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.pcollections.HashTreePSet;
import org.pcollections.PSet;

/** Whether a transaction repeats one that has committed: its load id, what it writes, and which of that is saved. */
final class RepeatCheck {
    /** Under a load id. Every node looks each one up while no other write can commit. */
    private static final int MOST_TARGETS = 20_000;

    /** A moment to roll back to. */
    record Mark(String loadId, long user, LoadIdChain chain, int targets, PSet<String> dropped) {
        static final Mark START = new Mark(null, 0, null, 0, HashTreePSet.empty());
    }

    /** Noted from the first statement on, since the id may be set after the last. */
    private final SequencedSet<String> targets = new LinkedHashSet<>();

    private final Map<String, LoadIdChain.Saved> saved = new HashMap<>();

    /** The targets that do not show the transaction to be a repeat, but that a repeat may have. */
    private final Set<String> perhapsSaved = new HashSet<>();

    /** The tables whose last statement so far is a DROP. */
    private PSet<String> dropped = Mark.START.dropped();

    /** The targets that are about a table which was not there when they were looked up. */
    private final Set<String> absent = new HashSet<>();

    /** The targets that an IF NOT EXISTS was spared. A repeat may have them, if their tables are dropped meanwhile. */
    private final Set<String> spared = new HashSet<>();

    private String loadId;
    private long user;
    private long bytes;
    private LoadWording wording = LoadWording.UNKNOWN;

    /** Null until the id is first looked up. */
    private LoadIdChain chain;

    /** The state in which targets were last looked up. */
    private CatalogState lookedIn;

    /** Whether its commit has proved to repeat one that had not guessed. No rollback undoes that. */
    private boolean lostToSureLoad;

    /** Whether any target was ever found to be saved. No rollback undoes that either. */
    private boolean metSavedLoad;

    /** How many of the first targets have been looked up. */
    private int checked;

    void setLoadId(String loadId, long user) {
        this.loadId = loadId;
        this.user = user;
        chain = null;
        checked = 0;
    }

    void setWording(LoadWording wording) {
        this.wording = wording;
    }

    boolean hasLoadId() {
        return loadId != null;
    }

    void add(String target) {
        if (targets.add(target)) {
            bytes += bytesOf(target);
        }
        LoadScope.written(target).ifPresent(table -> dropped = dropped.minus(table));
        LoadScope.dropped(target).ifPresent(table -> dropped = dropped.plus(table));
    }

    /** For a table that seems to be there. Returns false if only a repeat could still see it, since it has been dropped. */
    boolean spare(String target) {
        if (LoadScope.written(target).filter(dropped::contains).isPresent()) {
            return false;
        }
        spared.add(target);
        return true;
    }

    /** True as soon as one target is known to be saved. Whether all are is judged at the commit, after any ROLLBACK TO. */
    boolean isRepeat(CatalogState committed) {
        if (loadId == null || targets.isEmpty()) {
            return false;
        }
        checkCount();
        if (chain == null || !isRepeat()) {
            chain = LoadIdChain.of(loadId, user, wording, committed);
        }
        // If the same transaction has committed elsewhere since the last look, its first target shows it.
        if (!isRepeat()
                && !chain.saved(List.of(targets.getFirst()), wording, committed).isEmpty()) {
            checked = 0;
        }
        List<String> newest =
                targets.reversed().stream().limit(targets.size() - checked).toList();
        for (LoadIdChain.Saved found : chain.saved(newest, wording, committed)) {
            saved.put(found.target(), found);
            metSavedLoad = true;
        }
        lookedIn = committed;
        newest.forEach(perhapsSaved::remove);
        perhapsSaved.addAll(chain.last(newest).perhapsSavedIn(committed));
        for (String target : newest) {
            Optional<String> table = LoadScope.written(target).or(() -> LoadScope.dropped(target));
            if (table.isPresent() && committed.table(table.get()).isEmpty()) {
                absent.add(target);
            } else {
                absent.remove(target);
            }
        }
        checked = targets.size();
        return isRepeat();
    }

    boolean isRepeat() {
        return !saved.isEmpty();
    }

    /** For a statement that could only fail as a first attempt. Returns whether it may be a repeat, which it then is. */
    boolean takeForRepeat(String target) {
        if (perhapsSaved.contains(target)) {
            saved.putIfAbsent(target, new LoadIdChain.Saved(target, false));
            metSavedLoad = true;
        }
        return isRepeat();
    }

    boolean metSavedLoad() {
        return metSavedLoad;
    }

    /** For an id that was set after the last write. */
    void lookUpIfNew(CatalogState committed) {
        if (chain == null) {
            isRepeat(committed);
        }
    }

    /** The catalog has taken the commit for a repeat of one that raced it. But it knows nothing of guesses. */
    void confirmRepeat(CatalogState committed) {
        if (wording.claim() == LoadWording.Claim.SURE && !chain.endsInGuess(committed)) {
            return;
        }
        checked = 0;
        if (!isRepeat(committed)) {
            throw WriteSet.conflict("it had the same load id");
        }
        refuseRepeatInPart();
        lostToSureLoad = repeatsSureLoad();
    }

    /** Whether it repeats a transaction that did not guess at the id, so that no other is still to come. */
    boolean repeatsSureLoad() {
        return lostToSureLoad || saved.values().stream().anyMatch(found -> !found.byGuess());
    }

    /** Such a transaction can neither be saved nor be acknowledged. */
    boolean isRepeatInPart() {
        return isRepeat()
                && (isDoubtfulRepeat()
                        || mayFillEmptyTable()
                        || !targets.stream().allMatch(this::isDone));
    }

    void refuseRepeatInPart() {
        if (isRepeat() && isDoubtfulRepeat()) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    wording.claim() != LoadWording.Claim.SURE
                            ? "Nothing was saved: tideline.load_id is kept for a block that failed, and these tables were written under it before. SET it again if this is that block, and RESET it if not."
                            : "Nothing was saved: this load id went to a block that may not have been meant to have it, and that wrote other words or data to these tables. If these are new rows, send them under another id.");
        }
        if (isRepeat() && mayFillEmptyTable()) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "Nothing was saved: this load id went to the query that made one of these tables, and left it empty. If these are new rows, send them under another id.");
        }
        if (isRepeatInPart()) {
            String left = targets.stream()
                    .filter(target -> !isDone(target))
                    .findFirst()
                    .orElseThrow();
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "Nothing was saved: %s, and not \"%s\". Write only the rest, under another id."
                            .formatted(LoadScope.partlySaved(loadId), left));
        }
    }

    /**
     * For the commit. Empty if there is no id.
     *
     * @param madeEmpty the tables that the transaction has made, and given no rows
     */
    Optional<LoadScope> scope(Set<String> madeEmpty) {
        checkCount();
        List<String> kept = targets.stream()
                .filter(target -> LoadScope.written(target)
                        .filter(table -> !dropped.contains(table))
                        .isPresent())
                .toList();
        // The repeat of a write to one table alone may as well be told that the table is gone.
        long things = targets.stream()
                .map(target -> LoadScope.written(target).map(LoadScope::table).orElse(target))
                .distinct()
                .count();
        List<String> named = Stream.concat(things > 1 ? kept.stream() : Stream.empty(), spared.stream())
                .toList();
        List<String> leftEmpty = madeEmpty.stream()
                .filter(table -> !dropped.contains(table))
                .map(LoadScope::table)
                .filter(targets::contains)
                .toList();
        return Optional.ofNullable(chain)
                .map(ids ->
                        ids.toCommit(List.copyOf(targets), leftEmpty, wording).naming(named));
    }

    long bytes() {
        return bytes;
    }

    Mark mark() {
        return new Mark(loadId, user, chain, targets.size(), dropped);
    }

    void rollBackTo(Mark mark) {
        while (targets.size() > mark.targets()) {
            bytes -= bytesOf(targets.getLast());
            absent.remove(targets.getLast());
            perhapsSaved.remove(targets.getLast());
            saved.remove(targets.removeLast());
        }
        dropped = mark.dropped();
        if (mark.loadId() == null) {
            saved.clear();
            perhapsSaved.clear();
        }
        setLoadId(mark.loadId(), mark.user());
        chain = mark.chain();
    }

    /** Whether it may be another transaction than the one that was saved, though its tables are the same. */
    private boolean isDoubtfulRepeat() {
        boolean isSure = wording.claim() == LoadWording.Claim.SURE
                && saved.values().stream().noneMatch(LoadIdChain.Saved::byGuess);
        return !isSure && !chain.holds(wording, lookedIn);
    }

    /** A table's first rows are hardly a repeat of the statement that copied its columns, if nothing else says so. */
    private boolean mayFillEmptyTable() {
        List<String> kept = saved.keySet().stream()
                .filter(target -> LoadScope.written(target).isPresent() && !absent.contains(target))
                .toList();
        return !kept.isEmpty()
                && kept.stream().allMatch(target -> chain.leftEmpty(target, lookedIn))
                && !chain.holds(wording, lookedIn);
    }

    /**
     * Whether skipping it loses nothing. A staging table leaves no trace, so a repeat may use any, or none. But its key
     * does not stand for a table of that name that is to be kept.
     */
    private boolean isDone(String target) {
        return LoadScope.written(target)
                .map(table -> dropped.contains(table)
                        || perhapsSaved.contains(target)
                        || saved.containsKey(target) && !absent.contains(target))
                .orElseGet(() -> saved.containsKey(target) || absent.contains(target));
    }

    private void checkCount() {
        if (loadId != null && targets.size() > MOST_TARGETS) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "Under a load id, a transaction may change at most %,d things.".formatted(MOST_TARGETS));
        }
    }

    private static long bytesOf(String target) {
        return 128 + 2L * target.length();
    }
}
