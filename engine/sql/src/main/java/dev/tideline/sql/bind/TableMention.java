package dev.tideline.sql.bind;

import dev.tideline.columns.Cancellation;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.tree.CommonTable;
import dev.tideline.sql.tree.FromNode;
import dev.tideline.sql.tree.FromNode.Aliased;
import dev.tideline.sql.tree.FromNode.Sampled;
import dev.tideline.sql.tree.FromNode.TableName;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.SyntaxNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * A place where a stored text names a table or a view.
 *
 * @param select whose FROM it is in
 * @param namedJoin the innermost join around it that has an alias, which makes the join's columns one relation's
 */
record TableMention(
        TableName name,
        SourceToday source,
        Optional<Aliased> alias,
        Optional<Sampled> sample,
        QueryNode.Select select,
        Optional<Aliased> namedJoin) {

    /** Leaves out the names of WITH queries. */
    static List<TableMention> in(QueryNode tree, Function<String, Optional<SourceToday>> sources) {
        List<TableMention> found = new ArrayList<>();
        collect(tree, new ArrayDeque<>(), Set.of(), sources, found);
        return List.copyOf(found);
    }

    int start() {
        return name.span().start();
    }

    String written() {
        return TableNames.of(name.path());
    }

    /** The last part of the name as it is written, which qualifies its columns unless it has an alias. */
    String shortName() {
        return name.path().getLast();
    }

    /** What the text calls one of the columns that the relation then had. */
    String columnName(int placeThen) {
        List<String> listed = alias.map(Aliased::columns).orElse(List.of());
        return (placeThen < listed.size() ? listed : source.columnsThen()).get(placeThen);
    }

    private static void collect(
            SyntaxNode node,
            Deque<SyntaxNode> around,
            Set<String> hidden,
            Function<String, Optional<SourceToday>> sources,
            List<TableMention> out) {
        Cancellation.check();
        if (node instanceof TableName name) {
            Optional.of(TableNames.of(name.path()))
                    .filter(written -> !hidden.contains(written))
                    .flatMap(sources)
                    .ifPresent(source -> out.add(of(name, source, around)));
            return;
        }
        around.push(node);
        if (node instanceof QueryNode.With with) {
            Set<String> names = new HashSet<>(hidden);
            with.tables().stream().filter(_ -> with.recursive()).forEach(table -> names.add(table.name()));
            for (CommonTable table : with.tables()) {
                collect(table.query(), around, names, sources, out);
                names.add(table.name());
            }
            collect(with.body(), around, names, sources, out);
        } else {
            node.children().forEach(child -> collect(child, around, hidden, sources, out));
        }
        around.pop();
    }

    private static TableMention of(TableName name, SourceToday source, Deque<SyntaxNode> around) {
        Optional<Aliased> alias = Optional.empty();
        Optional<Sampled> sample = Optional.empty();
        Optional<Aliased> namedJoin = Optional.empty();
        for (SyntaxNode outer : around) {
            switch (outer) {
                case QueryNode.Select select -> {
                    return new TableMention(name, source, alias, sample, select, namedJoin);
                }
                case Aliased named
                when named.item() instanceof FromNode.Join -> namedJoin = namedJoin.or(() -> Optional.of(named));
                case Aliased named -> alias = Optional.of(named);
                case Sampled sampled -> sample = Optional.of(sampled);
                default -> {}
            }
        }
        throw new IllegalStateException("A table is named outside a FROM");
    }
}
