package dev.tideline.server.resume;

import java.util.List;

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
}
