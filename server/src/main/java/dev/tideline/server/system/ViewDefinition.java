package dev.tideline.server.system;

import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.catalog.state.ViewSource;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.Binding;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.tree.CommonTable;
import dev.tideline.sql.tree.FromNode;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.upgrade.ViewUpgrade;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A view's text as {@code pg_get_viewdef} gives it, which means for its reader, now, what the view means. pg_dump relies on that.
 * It is the text as it was written, but for each name of a relation that would now mean something else, and its times' offsets.
 */
record ViewDefinition(StoredView view, Viewer viewer) {
    private record Mention(FromNode.TableName name, boolean hasAlias) {}

    /** One that an upgrade could not keep is not translated. pg_dump cuts off the last character, whatever it is. */
    String text() {
        String query = switch (StoredViews.translate(view, viewer.get())) {
            case ViewUpgrade.Kept kept -> withNamesOfToday(PortableTexts.inQuery(kept.query(), view, viewer.get()));
            case ViewUpgrade.Lost _ -> untranslated();
        };
        return query + (query.contains("--") ? "\n;" : ";");
    }

    /** It may no longer parse. */
    private String untranslated() {
        try {
            return withNamesOfToday(view.query());
        } catch (SqlException error) {
            if (!Binding.mayBeOfTypes(error)) {
                throw error;
            }
            return view.query();
        }
    }

    private String withNamesOfToday(String written) {
        return withTablesOfToday(NameConstants.respelled(written, view.constants(), viewer.get()));
    }

    String withTablesOfToday(String query) {
        Statement parsed =
                view.dialect() <= Dialects.IMITATED_ZONES ? Statements.parseOldView(query) : Statements.parse(query);
        List<Mention> mentions = new ArrayList<>();
        collect(((Statement.Query) parsed).tree(), false, Set.of(), mentions);
        mentions.sort(Comparator.comparingInt(mention -> -mention.name().span().start()));
        StringBuilder text = new StringBuilder(query);
        for (Mention mention : mentions) {
            Span span = mention.name().span();
            respelled(mention).ifPresent(spelling -> text.replace(span.start(), span.end(), spelling));
        }
        return text.toString();
    }

    /** Leaves out the names of WITH queries. */
    private static void collect(SyntaxNode node, boolean hasAlias, Set<String> hidden, List<Mention> out) {
        Cancellation.check();
        if (node instanceof FromNode.TableName name && !hidden.contains(TableNames.of(name.path()))) {
            out.add(new Mention(name, hasAlias));
        } else if (node instanceof QueryNode.With with) {
            Set<String> names = new HashSet<>(hidden);
            with.tables().stream().filter(_ -> with.recursive()).forEach(table -> names.add(table.name()));
            for (CommonTable table : with.tables()) {
                collect(table.query(), false, names, out);
                names.add(table.name());
            }
            collect(with.body(), false, names, out);
        } else {
            node.children().forEach(child -> collect(child, node instanceof FromNode.Aliased, hidden, out));
        }
    }

    private Optional<String> respelled(Mention mention) {
        String written = TableNames.of(mention.name().path());
        Directory directory = viewer.directory();
        return view.sources().stream()
                .filter(source -> source.written().equals(written))
                .findFirst()
                .or(() -> directory
                        .relation(RelationName.of(written).key())
                        .map(relation -> ViewNames.asItIs(written, relation, directory)))
                .flatMap(source -> directory
                        .find(source.id())
                        .flatMap(relation -> respelled(mention, source, directory.definition(relation))));
    }

    private Optional<String> respelled(Mention mention, ViewSource source, Table now) {
        RelationName name = RelationName.of(now.name());
        String alias = mention.hasAlias()
                ? ""
                : " " + QuotingFunctions.name(mention.name().path().getLast());
        Namespace.Scanned seen = ViewNames.scanned(now, source);
        if (!seen.ordinals().equals(now.visibleOrdinals())
                || !seen.columns().equals(Namespace.Scanned.of(now).columns())) {
            return Optional.of(source.columns().stream()
                    .map(column -> (now.visibleOrdinals().contains(column.ordinal())
                                    ? QuotingFunctions.name(
                                            now.column(column.ordinal()).name())
                                    : "NULL")
                            + " AS " + QuotingFunctions.name(column.name()))
                    .collect(Collectors.joining(", ", "(SELECT ", " FROM " + CatalogFacts.quoted(name) + ")" + alias)));
        }
        boolean stillMeansIt = source.written().contains(".")
                ? source.written().equals(name.qualified())
                : viewer.resolve(source.written()).equals(Optional.of(name));
        return stillMeansIt
                ? Optional.empty()
                : Optional.of(CatalogFacts.quoted(name)
                        + (name.name().equals(mention.name().path().getLast()) ? "" : alias));
    }
}
