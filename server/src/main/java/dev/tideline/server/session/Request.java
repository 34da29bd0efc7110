package dev.tideline.server.session;

import dev.tideline.sql.Planner.Parameter;
import dev.tideline.sql.Statement;
import java.util.List;
import java.util.Optional;

/** A statement as written, as parsed, and with its values. */
public record Request(String text, Statement statement, List<Parameter> parameters) {
    /** The same request, for a statement inside this one. */
    public Request part(Statement inner) {
        return new Request(text, inner, parameters);
    }

    boolean copiesIn() {
        return statement instanceof Statement.CopyFrom || statement instanceof Statement.CopyBatches;
    }

    boolean addsRows() {
        return target().isPresent();
    }

    /** The table to which it adds rows. */
    Optional<String> target() {
        return switch (statement) {
            case Statement.Insert insert -> Optional.of(insert.table());
            case Statement.CopyFrom copy -> Optional.of(copy.table());
            case Statement.CopyBatches copy -> Optional.of(copy.table());
            case Statement.CreateTableAs create -> Optional.of(create.name());
            default -> Optional.empty();
        };
    }
}
