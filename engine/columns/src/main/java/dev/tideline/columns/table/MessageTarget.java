package dev.tideline.columns.table;

import java.util.List;

/**
 * A table that a source writes to, and what of a message goes into each column. It goes by ids and ordinals, so it follows renames.
 *
 * @param version the column that {@link Keep#GREATEST} compares
 */
public record MessageTarget(long table, List<Field> fields, Keep keep, int version) {
    /** Which of the messages with one primary key the table keeps. */
    public enum Keep {
        /** Each is a plain insert. */
        ALL,
        FIRST,
        LAST,
        GREATEST
    }

    /** What a message with no value does. */
    public enum Tombstones {
        REFUSE,
        SKIP,
        DELETE
    }

    /** A part of a message. */
    public enum Part {
        /** The member of its JSON that is named like the column, whatever the case and the punctuation. */
        NAMED,
        /** The member at exactly this path. */
        PATH,
        KEY,
        PARTITION,
        OFFSET,
        TIMESTAMP,
        MESSAGE,
        TOPIC,
        /** Why it was rejected. */
        ERROR
    }

    /**
     * Where a value comes from.
     *
     * @param epochMicros if the member is a number that counts time from 1970, the microseconds of its unit; otherwise zero
     */
    public record Origin(Part part, List<String> path, long epochMicros) {}

    /** One column, by the ordinal that it had when the source was defined. */
    public record Field(int column, Origin origin) {}

    /** The ordinal that a column has after any changes of its type, or a negative number if it has been dropped. */
    public static int ordinalNow(int column, Table table) {
        int latest = column;
        for (Alteration change : table.alterations()) {
            if (change instanceof Alteration.Widened(int wider, int from) && from == latest) {
                latest = wider;
            } else if (change instanceof Alteration.Dropped dropped && dropped.column() == latest) {
                latest = dropped.successor() > 0 ? dropped.successor() : -1;
            }
        }
        return latest;
    }
}
