package dev.tideline.server.console;

import dev.tideline.server.access.Account;
import dev.tideline.server.system.BrowsedRelation;
import dev.tideline.server.system.QueryLog;
import dev.tideline.storage.TableHealth;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the console asks for again and again. As SQL, those requests would fill the log of queries that they show. */
public interface Overview {
    record Node(
            int node,
            String host,
            int port,
            boolean up,
            boolean voter,
            boolean leader,
            String duty,
            String rack,
            String fault) {}

    /** The lag is null while it is not known, and the error empty unless there is one. */
    record Feed(
            String name,
            String topic,
            String state,
            @Nullable Long lag,
            long messages,
            long rejected,
            String error) {}

    int self();

    /** The sources that the account owns. */
    default List<Feed> sources(Account account) {
        return List.of();
    }

    List<BrowsedRelation> relations(Account account);

    List<Node> nodes();

    /** Those that the account owns or has a privilege on. */
    List<TableHealth> tables(Account account);

    /** Those that are running, and the latest that have ended, as far as the account may see them. */
    QueryLog.Latest queries(Account account);
}
