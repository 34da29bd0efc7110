package dev.tideline.server.gateway;

import dev.tideline.catalog.state.LoadScope;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statement.AboutUsers;
import java.util.List;

/** What a statement changes, as far as a load id is concerned. The catalog keeps these words for a week, so they are fixed. */
final class LoadTargets {
    private LoadTargets() {}

    static List<String> of(Statement statement, StatementSnapshot view) {
        return switch (statement) {
            case Statement.Insert insert -> List.of(LoadScope.table(insert.table()));
            case Statement.CopyFrom copy -> List.of(LoadScope.table(copy.table()));
            case Statement.CopyBatches copy -> List.of(LoadScope.table(copy.table()));
            case Statement.CreateTable create ->
                unlessSpared(LoadScope.creationOf(create.name()), create.ifNotExists(), view);
            case Statement.CreateTableAs create ->
                unlessSpared(LoadScope.table(create.name()), create.ifNotExists(), view);
            case Statement.DropTable drop ->
                drop.names().stream().map(LoadScope::dropOf).toList();
            case Statement.CreateView create -> List.of("view " + create.name());
            case Statement.DropView drop -> each("drop view ", drop.names());
            case Statement.CreateAggregate create ->
                List.of("aggregate " + create.definition().name());
            case Statement.DropAggregate drop -> List.of("drop aggregate " + drop.name());
            case AboutUsers.Create create -> List.of("user " + create.name());
            case AboutUsers.Drop drop -> each("drop user ", drop.names());
            case AboutUsers.SetPassword change ->
                List.of("password " + change.name().orElse(""));
            case AboutUsers.Grant grant ->
                each((grant.granted() ? "grant " : "revoke ") + grant.roles(), grant.names());
            case AboutUsers.SetLimit change ->
                List.of("limit " + change.limit() + " " + change.user().orElse(""));
            // CANCEL QUERY and ALTER NODE are no part of a transaction.
            default -> List.of();
        };
    }

    private static List<String> unlessSpared(String target, boolean ifNotExists, StatementSnapshot view) {
        boolean isSpared = ifNotExists
                && LoadScope.written(target).flatMap(view::table).isPresent()
                && view.changes().spare(target);
        return isSpared ? List.of() : List.of(target);
    }

    private static List<String> each(String verb, List<String> names) {
        return names.stream().map(verb::concat).toList();
    }
}
