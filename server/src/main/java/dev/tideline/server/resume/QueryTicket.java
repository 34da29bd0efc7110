package dev.tideline.server.resume;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.List;
import java.util.Objects;

/**
 * With this and a read's statement, any node can give the same answer.
 *
 * @param standbys the nodes that keep its snapshot for as long as it runs
 * @param signature empty while it has not left the cluster
 */
public record QueryTicket(ReadBasis basis, List<Integer> standbys, String signature) {
    public boolean isSigned() {
        return !signature.isEmpty();
    }

    /** For one that a client has brought. Only the lack of a signature tells one that has never left, and is trusted. */
    public QueryTicket fromOutside() {
        if (basis == null
                || signature == null
                || !isSigned()
                || standbys.stream().anyMatch(Objects::isNull)) {
            throw new SqlException(SqlState.NO_PRIVILEGE, "This is no ticket that a node has signed.");
        }
        return this;
    }
}
