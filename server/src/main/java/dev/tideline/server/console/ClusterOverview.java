package dev.tideline.server.console;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.Permissions;
import dev.tideline.server.Node;
import dev.tideline.server.access.Account;
import dev.tideline.server.system.BrowsedRelation;
import dev.tideline.server.system.Ports;
import dev.tideline.server.system.QueryLog;
import dev.tideline.server.system.SourceReports;
import dev.tideline.server.system.SourceStatus;
import dev.tideline.storage.Storage;
import dev.tideline.storage.TableHealth;
import java.util.List;
import java.util.Locale;

public record ClusterOverview(Catalog catalog, Storage storage, QueryLog log, SourceReports readers)
        implements Overview {
    /** Shared among the nodes, so that the answer does not grow with the cluster. */
    private static final int ENDED_QUERIES = 1000;

    @Override
    public int self() {
        return catalog.self();
    }

    @Override
    public List<Node> nodes() {
        int leader = catalog.leader().orElse(-1);
        return catalog.local().members().stream()
                .map(member -> new Node(
                        member.number(),
                        member.host(),
                        member.port() - Ports.TRANSPORT_OFFSET,
                        catalog.isUp(member.number()),
                        member.voter(),
                        member.number() == leader,
                        member.duty().name().toLowerCase(Locale.ROOT),
                        member.rack(),
                        catalog.health().faults(member.number())))
                .toList();
    }

    @Override
    public List<TableHealth> tables(Account account) {
        Directory directory = catalog.local().directory();
        Permissions permissions = directory.permissionsOf(account.id());
        return storage.health().stream()
                .filter(table -> directory
                        .relation(table.table())
                        .filter(permissions::knowsSizeOf)
                        .isPresent())
                .toList();
    }

    @Override
    public List<Feed> sources(Account account) {
        CatalogState state = catalog.local();
        return SourceStatus.all(state, state.directory().permissionsOf(account.id()), readers).stream()
                .map(status -> new Feed(
                        status.source().name(),
                        status.source().definition().topic(),
                        status.state(),
                        status.lag(),
                        status.source().messages(),
                        status.source().rejected(),
                        status.trouble().map(SourceReports.ReaderReport::error).orElse("")))
                .toList();
    }

    @Override
    public List<BrowsedRelation> relations(Account account) {
        return BrowsedRelation.all(catalog.local(), account);
    }

    @Override
    public QueryLog.Latest queries(Account account) {
        return log.latest(
                account, Math.max(20, ENDED_QUERIES / catalog.local().members().size()));
    }
}
