package dev.tideline.server.system;

import dev.tideline.catalog.state.Policy;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.catalog.state.ViewSource;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.table.RelationName;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.SyntaxNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rows of pg_policy. A condition is shown so that it means for its reader, now, what it means. pg_dump relies on that. */
final class ListedPolicies {
    private record Listed(
            long oid,
            long table,
            Policy policy,
            List<Long> roles,
            @Nullable String using,
            @Nullable String check) {}

    private record Edit(Span span, String text) {}

    private static final String WHERE = " WHERE ";

    private ListedPolicies() {}

    static CatalogRows<?> rows(Viewer viewer) {
        Oids oids = new Oids();
        VisibleRoles roles = viewer.objects().roles();
        return CatalogRows.of(viewer.objects()
                        .relations()
                        .flatMap(table -> table.details().guards().policies().stream()
                                .map(policy -> new Listed(
                                        oids.next((table.oid() + " " + policy.name()).hashCode()),
                                        table.oid(),
                                        policy,
                                        policy.grantees().stream()
                                                .map(roles::oidOf)
                                                .toList(),
                                        policy.using()
                                                .map(condition -> text(condition, table, viewer))
                                                .orElse(null),
                                        policy.check()
                                                .map(condition -> text(condition, table, viewer))
                                                .orElse(null)))))
                .with("oid", Listed::oid)
                .with("polname", listed -> listed.policy().name())
                .with("polrelid", Listed::table)
                .with(
                        "polcmd",
                        listed -> listed.policy()
                                .command()
                                .map(command -> String.valueOf(VisibleRoles.letter(command)))
                                .orElse("*"))
                .with("polpermissive", listed -> listed.policy().isPermissive())
                .with("polroles", Listed::roles)
                .with("polqual", Listed::using)
                .with("polwithcheck", Listed::check);
    }

    private static String text(StoredView condition, ListedRelation table, Viewer viewer) {
        if (!viewer.get().directory().hasAllThatIsRead(condition)) {
            // It admits no row, and its text might if it were run again.
            return "false";
        }
        String query = NameConstants.respelled(
                PortableTexts.inQuery(condition.query(), condition, viewer.get()), condition.constants(), viewer.get());
        QueryNode.Select select = (QueryNode.Select) ((Statement.Query) Statements.parse(query)).tree();
        List<Edit> edits = new ArrayList<>();
        findRenamed(Objects.requireNonNull(select.where()), false, condition, table, edits);
        StringBuilder renamed = new StringBuilder(query);
        edits.stream()
                .sorted(Comparator.comparingInt(edit -> -edit.span().start()))
                .forEachOrdered(
                        edit -> renamed.replace(edit.span().start(), edit.span().end(), edit.text()));
        // Only the tables in its subqueries are still to be given today's names.
        String alone =
                "SELECT " + renamed.substring(select.from().getFirst().span().end() + WHERE.length());
        return new ViewDefinition(condition, viewer).withTablesOfToday(alone).substring("SELECT ".length());
    }

    /** Finds the names that mean the table's own columns, if they or the table have been renamed. */
    private static void findRenamed(
            SyntaxNode node, boolean isInSubquery, StoredView condition, ListedRelation table, List<Edit> out) {
        Cancellation.check();
        if (!(node instanceof ExpressionNode.ColumnName name)) {
            node.children()
                    .forEach(child ->
                            findRenamed(child, isInSubquery || node instanceof QueryNode, condition, table, out));
            return;
        }
        ViewSource own = condition.sources().getFirst();
        List<String> path = name.path();
        boolean isOwn = path.size() > 1
                ? path.get(path.size() - 2).equals(RelationName.of(own.name()).name())
                : !isInSubquery
                        || condition.sources().stream()
                                .skip(1)
                                .allMatch(other -> column(other, path.getLast()).isEmpty());
        column(own, path.getLast())
                .filter(_ -> isOwn)
                .map(then -> table.table().column(then.ordinal()).name())
                .filter(now -> !now.equals(path.getLast())
                        || (path.size() > 1 && !own.name().equals(table.name().key())))
                .ifPresent(now -> out.add(new Edit(
                        name.span(),
                        (isInSubquery ? QuotingFunctions.name(table.name().name()) + "." : "")
                                + QuotingFunctions.name(now))));
    }

    private static Optional<ViewSource.SourceColumn> column(ViewSource source, String name) {
        return source.columns().stream()
                .filter(column -> column.name().equals(name))
                .findFirst();
    }
}
