package dev.tideline.storage;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.LoadScope;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import org.pcollections.HashTreePSet;
import org.pcollections.PSet;

/** Whether a transaction repeats one that has committed: its load id, what it writes, and which of that is saved. */
final class RepeatCheck {
    /** Under a load id. Every node looks each one up while no other write can commit. */
    private static final int MOST_TARGETS = 20_000;

    /** A moment to roll back to. */
    record Mark(String loadId, long user, int targets, PSet<String> dropped) {
        static final Mark START = new Mark(null, 0, 0, HashTreePSet.empty());
    }

    /** Noted from the first statement on, since the id may be set after the last. */
    private final SequencedSet<String> targets = new LinkedHashSet<>();

    private final Set<String> saved = new HashSet<>();

    /** The tables whose last statement so far is a DROP. */
    private PSet<String> dropped = Mark.START.dropped();

    /** The targets that are about a table which was not there when they were looked up. */
    private final Set<String> absent = new HashSet<>();

    private String loadId;
    private long user;
    private long bytes;

    /** How many of the first targets have been looked up. */
    private int checked;

    void setLoadId(String loadId, long user) {
        this.loadId = loadId;
        this.user = user;
        checked = 0;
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

    /** True as soon as one target is known to be saved. Whether all are is judged at the commit, after any ROLLBACK TO. */
    boolean isRepeat(CatalogState committed) {
        if (loadId == null || targets.isEmpty()) {
            return false;
        }
        // If the same transaction has committed elsewhere since the last look, its first target shows it.
        if (!isRepeat()
                && !scope(List.of(targets.getFirst())).savedIn(committed).isEmpty()) {
            checked = 0;
        }
        List<String> newest =
                targets.reversed().stream().limit(targets.size() - checked).toList();
        saved.addAll(scope(newest).savedIn(committed));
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

    /** Such a transaction can neither be saved nor be acknowledged. */
    boolean isRepeatInPart() {
        return isRepeat() && !targets.stream().allMatch(this::isDone);
    }

    void refuseRepeatInPart() {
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

    /** For the commit. Null if there is no id. */
    String encoded() {
        return loadId == null ? null : scope(List.copyOf(targets)).encode();
    }

    long bytes() {
        return bytes;
    }

    Mark mark() {
        return new Mark(loadId, user, targets.size(), dropped);
    }

    void rollBackTo(Mark mark) {
        while (targets.size() > mark.targets()) {
            bytes -= bytesOf(targets.getLast());
            absent.remove(targets.getLast());
            saved.remove(targets.removeLast());
        }
        dropped = mark.dropped();
        if (mark.loadId() == null) {
            saved.clear();
        }
        setLoadId(mark.loadId(), mark.user());
    }

    /**
     * Whether skipping it loses nothing. A staging table leaves no trace, so a repeat may use any, or none. But its key
     * does not stand for a table of that name that is to be kept.
     */
    private boolean isDone(String target) {
        return LoadScope.written(target)
                .map(table -> dropped.contains(table) || saved.contains(target) && !absent.contains(target))
                .orElseGet(() -> saved.contains(target) || absent.contains(target));
    }

    private LoadScope scope(List<String> some) {
        if (targets.size() > MOST_TARGETS) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "Under a load id, a transaction may change at most %,d things.".formatted(MOST_TARGETS));
        }
        return new LoadScope(loadId, user, some);
    }

    private static long bytesOf(String target) {
        return 128 + 2L * target.length();
    }
}
