package dev.tideline.storage;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.LoadScope;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/** Whether a transaction repeats one that has committed: its load id, what it writes, and which of that is saved. */
final class RepeatCheck {
    /** Under a load id. Every node looks each one up while no other write can commit. */
    private static final int MOST_TARGETS = 20_000;

    /** A moment to roll back to. */
    record Mark(String loadId, long user, int targets) {
        static final Mark START = new Mark(null, 0, 0);
    }

    /** Noted from the first statement on, since the id may be set after the last. */
    private final SequencedSet<String> targets = new LinkedHashSet<>();

    private final Set<String> saved = new HashSet<>();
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
        checked = targets.size();
        return isRepeat();
    }

    boolean isRepeat() {
        return !saved.isEmpty();
    }

    /** Such a transaction can neither be saved nor be acknowledged. */
    boolean isRepeatInPart() {
        return isRepeat() && saved.size() < targets.size();
    }

    void refuseRepeatInPart() {
        if (isRepeatInPart()) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "Nothing was saved: %s. Choose another id.".formatted(LoadScope.partlySaved(loadId)));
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
        return new Mark(loadId, user, targets.size());
    }

    void rollBackTo(Mark mark) {
        while (targets.size() > mark.targets()) {
            bytes -= bytesOf(targets.getLast());
            saved.remove(targets.removeLast());
        }
        if (mark.loadId() == null) {
            saved.clear();
        }
        setLoadId(mark.loadId(), mark.user());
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
