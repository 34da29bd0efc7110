package dev.tideline.server.session;

import java.util.List;

/**
 * How a client wants a read's rows, so that another node can write its messages. A COPY's options are in its statement.
 *
 * @param binary as the protocol gives it: none means all text, and one speaks for all columns
 */
public record RowEncoding(List<Boolean> binary, String zone) {
    public boolean isAllText() {
        return !binary.contains(true);
    }
}
