package dev.tideline.catalog.state;

/** Which versions of this history clients mean by a commit's number, and by a time of day. Immutable. */
public record Timeline(CommitNumbers numbers, TimesOfDay times) {
    public static final Timeline EMPTY = new Timeline(CommitNumbers.FIRST, TimesOfDay.FIRST);

    /** @param before the tip that the entry follows */
    Timeline after(Tip before, Entry entry, boolean hasRestored) {
        Entry.Stamp stamp = entry.stamp();
        if (stamp == null || !stamp.isOnTimeline()) {
            return this;
        }
        long version = before.version() + 1;
        boolean followsOverride = stamp.position().era() > before.position().era();
        boolean founds = version == 1 && stamp.leapsAtFounding();
        return new Timeline(
                founds || hasRestored || followsOverride
                        ? numbers.leaping(version, entry)
                        : numbers.after(version, entry),
                times.after(version, entry, stamp.leader() == before.leader()));
    }
}
