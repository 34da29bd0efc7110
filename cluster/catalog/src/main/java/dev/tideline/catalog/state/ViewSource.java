package dev.tideline.catalog.state;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * What a name in a view's text meant when the view was made, and so always means.
 *
 * @param written the name in the text, with a schema only if it has one there
 * @param name the relation's at that time
 * @param id the relation's; {@link #BUILT_IN} for one of the system's, whose name never changes
 * @param columns those that the relation then had, under the names that they then had
 */
public record ViewSource(String written, String name, long id, List<SourceColumn> columns) {
    public static final long BUILT_IN = 0;

    /** The type is there if the view reads the column, which then can neither be dropped nor change its type. */
    public record SourceColumn(int ordinal, String name, Optional<Type> readAs) {}

    /** Takes which of the visible columns are read, by their positions. */
    public static ViewSource of(String written, long id, Table relation, IntPredicate isRead) {
        List<SourceColumn> columns = new ArrayList<>();
        for (int ordinal : relation.visibleOrdinals()) {
            Column column = relation.columns().get(ordinal);
            columns.add(new SourceColumn(
                    ordinal,
                    column.name(),
                    isRead.test(columns.size()) ? Optional.of(column.type()) : Optional.empty()));
        }
        return new ViewSource(written, relation.name(), id, List.copyOf(columns));
    }

    /** A table too could have such a name, in quotes. */
    public boolean mayBeOfFunction() {
        return written.endsWith(FunctionHead.prefixOf(""));
    }
}
