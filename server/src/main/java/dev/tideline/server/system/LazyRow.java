package dev.tideline.server.system;

import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row whose values are worked out when they are read. The planner drops most columns of the catalog's wide tables unread. */
final class LazyRow extends AbstractList<@Nullable Object> {
    interface Source {
        @Nullable
        Object at(int column);
    }

    private final int width;
    private final Source source;

    private LazyRow(int width, Source source) {
        this.width = width;
        this.source = source;
    }

    static List<@Nullable Object> of(int width, Source source) {
        return new LazyRow(width, source);
    }

    @Override
    public @Nullable Object get(int column) {
        return source.at(column);
    }

    @Override
    public int size() {
        return width;
    }
}
