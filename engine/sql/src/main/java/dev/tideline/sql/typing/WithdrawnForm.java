package dev.tideline.sql.typing;

import dev.tideline.columns.SqlException;
import java.util.stream.Stream;

/** What the last release answered, though wrongly for some uses, and this one refuses. A view that has one cannot be kept. */
public enum WithdrawnForm {
    ARRAY_FROM_ZERO(
            "A vector that is cast to an array counts from zero. Such a result, unless it is sliced as in (indkey::int2[])[:],"),
    OUTER_GROUPING("An aggregate or a GROUPING over only an enclosing query's columns");

    private final String description;

    WithdrawnForm(String description) {
        this.description = description;
    }

    public SqlException refusal() {
        return SqlException.notSupported(description);
    }

    public static boolean caused(SqlException error) {
        return Stream.of(values())
                .anyMatch(form -> String.valueOf(error.getMessage()).startsWith(form.description));
    }
}
