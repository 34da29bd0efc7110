package dev.tideline.server.session;

import dev.tideline.sql.Planner.Parameter;
import dev.tideline.sql.Statement;
import java.util.List;

/** A statement as written, as parsed, and with its values. */
public record Request(String text, Statement statement, List<Parameter> parameters) {
    /** The same request, for a statement inside this one. */
    public Request part(Statement inner) {
        return new Request(text, inner, parameters);
    }
}
