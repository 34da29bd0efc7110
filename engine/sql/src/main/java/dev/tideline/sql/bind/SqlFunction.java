package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.RelationName;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A function from CREATE FUNCTION, as the binder needs it.
 *
 * @param key by which the catalog knows it
 * @param hasQuery false if its body is a plain formula, as are those of the functions that it calls
 * @param body gives its text, whose names are read with the rights of the user of this name
 */
public record SqlFunction(
        String key, RelationName name, Head head, boolean hasQuery, Function<String, Namespace.View> body) {
    /**
     * What it takes and gives.
     *
     * @param results a lone one with no name takes the function's, or an alias
     */
    public record Head(List<Parameter> parameters, List<Column> results, boolean returnsRows, boolean isStrict) {}

    /** The name may be empty. A NUMERIC stands for any decimal, which keeps its own type. */
    public record Parameter(String name, Type type, Optional<Namespace.Default> otherwise) {}
}
