package dev.tideline.server.handover;

import dev.tideline.columns.Zone;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.RowEncoding;
import dev.tideline.sql.Planner.Parameter;
import dev.tideline.sql.Statement;
import java.util.List;
import java.util.Optional;

/**
 * All that a client said about a statement, in a form that any node can run.
 *
 * @param text a write, a query, or the DECLARE or COPY that holds one
 * @param settings each label that is not at its default, and then its value
 * @param loadId what that setting shows, since it is not among the others
 * @param preparedIn as in {@link Request}
 */
record PortableStatement(
        String user,
        long userId,
        List<String> settings,
        String text,
        List<Parameter> parameters,
        RowEncoding encoding,
        String loadId,
        Optional<String> preparedIn) {
    /** A coordinator parses a statement without charging anyone's connection for it. */
    private static final long MOST_CHARACTERS = 1 << 16;

    private static final long CHARACTERS_PER_VALUE = 8;

    /** Empty if it must stay on its gateway. */
    static Optional<PortableStatement> of(Request request, Caller caller) {
        long size = request.text().length();
        for (Parameter parameter : request.parameters()) {
            size += CHARACTERS_PER_VALUE + (parameter.value() instanceof String text ? text.length() : 0);
        }
        if (size > MOST_CHARACTERS || !caller.settings().mayLeaveThisNode()) {
            return Optional.empty();
        }
        return request.binary()
                .map(binary -> new PortableStatement(
                        caller.login().name(),
                        caller.login().id(),
                        caller.settings().carried(),
                        request.text(),
                        request.parameters(),
                        new RowEncoding(binary, caller.settings().timeZone().saved()),
                        caller.shownLoadId(),
                        request.preparedIn().map(Zone::saved)));
    }

    /** For the node that runs it. The statement is its text as parsed, or a part of that. */
    Request request(Statement statement) {
        return new Request(text, statement, parameters, preparedIn.map(Zone::ofSaved));
    }
}
