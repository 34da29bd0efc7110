package dev.tideline.server.session;

import dev.tideline.columns.Zone;
import dev.tideline.sql.Planner.Parameter;
import dev.tideline.sql.Statement;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/**
 * A statement as written, as parsed, and with its values.
 *
 * @param preparedIn the zone of its quoted times, if that need not be the session's
 * @param binary which columns the client wants in binary, if it can take rows that another node has encoded
 * @param data that of a COPY FROM, if the client has been asked for it already
 */
public record Request(
        String text,
        Statement statement,
        List<Parameter> parameters,
        Optional<Zone> preparedIn,
        Optional<List<Boolean>> binary,
        Optional<InputStream> data) {
    /** One that stays on its gateway. */
    public Request(String text, Statement statement, List<Parameter> parameters) {
        this(text, statement, parameters, Optional.empty());
    }

    /** Likewise. */
    public Request(String text, Statement statement, List<Parameter> parameters, Optional<Zone> preparedIn) {
        this(text, statement, parameters, preparedIn, Optional.empty(), Optional.empty());
    }

    /** The same request, for a statement inside this one. Any rows that it gives are first written as text. */
    public Request part(Statement inner) {
        return new Request(text, inner, parameters, preparedIn, binary.map(_ -> List.of()), data);
    }

    /** The same, where this node must have the rows' values, or encode them itself. */
    public Request partHere(Statement inner) {
        return new Request(text, inner, parameters, preparedIn);
    }

    public Request inFormats(List<Boolean> wanted) {
        return new Request(text, statement, parameters, preparedIn, Optional.of(wanted), data);
    }

    public Request withData(InputStream copied) {
        return new Request(text, statement, parameters, preparedIn, binary, Optional.of(copied));
    }
}
