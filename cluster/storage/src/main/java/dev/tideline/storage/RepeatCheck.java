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
    /** The statements of a repeat leave no steps, so nothing else bounds them. */
    private static final int MOST_TARGETS = 100_000;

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

    /** The state in which all the targets have been looked up, if any. */
    private CatalogState checked;

    void setLoadId(String loadId, long user) {
        this.loadId = loadId;
        this.user = user;
        checked = null;
    }

    boolean hasLoadId() {
        return loadId != null;
    }

    void add(String target) {
        if (targets.add(target)) {
            bytes += bytesOf(target);
            checked = null;
        }
        if (targets.size() > MOST_TARGETS) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT, "A transaction may change at most " + MOST_TARGETS + " things.");
        }
    }

    /** True as soon as one target is known to be saved. Whether all are is judged at the commit, after any ROLLBACK TO. */
    boolean isRepeat(CatalogState committed) {
        if (loadId != null && committed != checked) {
            List<String> open =
                    targets.stream().filter(target -> !saved.contains(target)).toList();
            saved.addAll(new LoadScope(loadId, user, open).savedIn(committed));
            checked = committed;
        }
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
        return loadId == null ? null : new LoadScope(loadId, user, List.copyOf(targets)).encode();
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

    private static long bytesOf(String target) {
        return 128 + 2L * target.length();
    }
}
