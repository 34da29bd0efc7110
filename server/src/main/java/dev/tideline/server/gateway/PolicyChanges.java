package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.Policy;
import dev.tideline.catalog.state.Safeguards;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.catalog.state.ViewSource;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.session.Request;
import dev.tideline.server.system.NameConstants;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Runs the statements about row policies. */
record PolicyChanges(Planner planner, Request request, WriteStatement write) {
    /** Returns the command tag. */
    String run(ObjectStatement.AboutPolicy statement) {
        boolean mayBeMissing = statement instanceof ObjectStatement.DropPolicy drop && drop.ifExists();
        CatalogObject table = names().relation(statement.table(), mayBeMissing).orElse(null);
        if (table == null) {
            return "DROP POLICY";
        }
        names().viewer().permissions().requireOwner(table);
        Optional<Policy> old = guards(table).policy(statement.name());
        if (old.isEmpty() && !mayBeMissing && !(statement instanceof ObjectStatement.CreatePolicy)) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "policy \"%s\" for table \"%s\" does not exist".formatted(statement.name(), table.name()));
        }
        return switch (statement) {
            case ObjectStatement.CreatePolicy create -> {
                Policy bare = new Policy(
                        create.name(),
                        create.command(),
                        create.isPermissive(),
                        List.of(Grantees.PUBLIC),
                        Optional.empty(),
                        Optional.empty());
                save(bare, create.name(), create.parts(), table);
                yield "CREATE POLICY";
            }
            case ObjectStatement.AlterPolicy alter -> {
                write.step(new ObjectChange.DropPolicy(table.id(), alter.name()));
                save(old.orElseThrow(), alter.newName(), alter.parts(), table);
                yield "ALTER POLICY";
            }
            case ObjectStatement.DropPolicy drop -> {
                old.ifPresent(_ -> write.step(new ObjectChange.DropPolicy(table.id(), drop.name())));
                yield "DROP POLICY";
            }
        };
    }

    void enable(CatalogObject table, boolean isEnabled) {
        write.step(new ObjectChange.SetRowSecurity(
                table.id(), isEnabled, guards(table).isForced()));
    }

    void force(CatalogObject table, boolean isForced) {
        write.step(new ObjectChange.SetRowSecurity(table.id(), guards(table).hasRowSecurity(), isForced));
    }

    private void save(Policy base, String name, ObjectStatement.PolicyParts parts, CatalogObject table) {
        Privilege command = base.command().orElse(Privilege.UPDATE);
        if (parts.check().isPresent() && (command == Privilege.SELECT || command == Privilege.DELETE)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "WITH CHECK cannot be applied to SELECT or DELETE");
        }
        if (parts.using().isPresent() && command == Privilege.INSERT) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT");
        }
        List<Long> grantees = parts.grantees().isEmpty()
                ? base.grantees().stream().filter(this::exists).toList()
                : parts.grantees().stream().map(names()::grantee).distinct().toList();
        write.step(new ObjectChange.CreatePolicy(
                table.id(),
                new Policy(
                        name,
                        base.command(),
                        base.isPermissive(),
                        grantees.contains(Grantees.PUBLIC) ? List.of(Grantees.PUBLIC) : grantees,
                        parts.using().map(text -> stored(text, table)).or(base::using),
                        parts.check().map(text -> stored(text, table)).or(base::check))));
    }

    /** It is bound now, so that a mistake in it shows now. */
    private StoredView stored(String condition, CatalogObject table) {
        RelationName name = RelationName.of(table.name());
        String schema = table.isTemporary() ? RelationName.TEMPORARY : name.schema();
        String text = "SELECT 1 FROM %s.%s WHERE (%s)"
                .formatted(QuotingFunctions.delimited(schema), QuotingFunctions.delimited(name.name()), condition);
        Statement.CreateView create =
                new Statement.CreateView(text, false, List.of(), (Statement.Query) Statements.parse(text), text);
        Planner.Context context = write.view().context(request);
        Planner.ViewDescription checked;
        try {
            checked = names().defining(() -> planner.describe(create, context));
        } catch (SqlException error) {
            // Its position is not in the client's text.
            throw new SqlException(error.state(), error.getMessage());
        }
        List<ViewSource> sources = names().sources(checked).stream()
                .sorted(Comparator.comparing(source -> !source.written().equals(schema + "." + name.name())))
                .toList();
        if (!table.isTemporary()
                && sources.stream()
                        .anyMatch(source -> RelationName.of(source.name()).isTemporary())) {
            throw SqlException.notSupported("A policy that reads something temporary");
        }
        return new StoredView(
                        "",
                        text,
                        checked.columns(),
                        List.of(),
                        checked.aggregates(),
                        Dialects.CURRENT,
                        Optional.of(context.timeZone().saved()))
                .withSources(sources)
                .tiedTo(
                        NameConstants.inQuery(text, names().viewer()),
                        write.view().state().directory());
    }

    /** A user can be dropped while a table awaits UNDROP with a policy that names it. */
    private boolean exists(long grantee) {
        return grantee <= 0 || write.view().state().users().find(grantee).isPresent();
    }

    private Safeguards guards(CatalogObject table) {
        return names().viewer().directory().details(table).guards();
    }

    private StatementNames names() {
        return write.view().names();
    }
}
