package dev.tideline.sql;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.sql.ObjectStatement.Dependents;
import dev.tideline.sql.bind.ColumnLists;
import dev.tideline.sql.parse.CorrectionGrammar;
import dev.tideline.sql.parse.QueryGrammar;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.OnConflict;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.tree.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Parses INSERT, and CREATE and DROP of tables and views. */
final class TableStatements {

    private static final Set<String> COPIED_BY_LIKE = Set.of(
            "comments compression constraints defaults generated identity indexes statistics storage".split(" "));

    private record Partitioning(List<String> key, int count) {}

    private record Dumped(Optional<Partitioning> partitioning, List<DumpedDigits> digits) {}

    private TableStatements() {}

    /** What follows CREATE, for a table or a view. */
    static Statement createRelation(Tokens tokens) {
        boolean replace = tokens.accept("or", "replace");
        boolean temporary = Stream.of(
                        "temporary", "temp", "local temporary", "local temp", "global temporary", "global temp")
                .anyMatch(words -> tokens.accept(words.split(" ")));
        if (tokens.accept("view")) {
            return createView(tokens, replace, temporary);
        }
        if (!replace && tokens.accept("table")) {
            return create(tokens, temporary);
        }
        throw tokens.peek()
                .notSupported((replace ? "CREATE OR REPLACE " : "CREATE ")
                        + tokens.peek().keyword());
    }

    static Statement queryOrSelectInto(Tokens tokens) {
        Statement.Query query = new Statement.Query(QueryGrammar.query(tokens), tokens.parameters());
        if (!(tokens.into().orElse(null) instanceof Tokens.Into into)) {
            return query;
        }
        if (first(query.tree()).span().start() != into.select()) {
            throw Tokens.Into.misplaced();
        }
        return new Statement.CreateTableAs(
                newName(into.path(), into.temporary()), false, List.of(), 0, List.of(), query);
    }

    private static QueryNode first(QueryNode query) {
        return switch (query) {
            case QueryNode.With with -> first(with.body());
            case QueryNode.Ordered ordered -> first(ordered.query());
            case QueryNode.Locking locking -> first(locking.query());
            case QueryNode.SetOperation operation -> first(operation.left());
            case QueryNode.Select _, QueryNode.ValuesList _ -> query;
        };
    }

    private static String newName(List<String> path, boolean temporary) {
        String name = TableNames.ofNew(path);
        if (temporary && path.size() > 1 && !RelationName.of(name).isTemporary()) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION, "cannot create temporary relation in non-temporary schema");
        }
        return temporary && path.size() == 1 ? new RelationName(RelationName.TEMPORARY, name).key() : name;
    }

    private static Statement create(Tokens tokens, boolean temporary) {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String name = newName(tokens.dottedName(), temporary);
        if (tokens.sees("(", ")")) {
            throw SqlException.notSupported("A table without columns");
        }
        List<Column> columns = new ArrayList<>();
        Map<String, String> defaults = new HashMap<>();
        List<Statement.CreateTableLike.Like> likes = new ArrayList<>();
        List<Dumped> dumped = new ArrayList<>();
        List<TableConstraint> constraints = new ArrayList<>();
        tokens.list(() -> {
            Optional<Dumped> clause = DumpedClauses.inCheck(tokens, DumpedClauses.PARTITIONS, TableStatements::dumped)
                    .or(() -> DumpedClauses.inCheck(tokens, DumpedClauses.DIGITS, TableStatements::dumped));
            if (clause.isPresent()) {
                return dumped.add(clause.get());
            }
            if (tokens.accept("like")) {
                return likes.add(like(tokens, columns.size()));
            }
            if (ConstraintGrammar.ofTable(tokens).orElse(null) instanceof TableConstraint constraint) {
                return constraints.add(constraint);
            }
            ColumnDefinition definition = ColumnDefinition.read(tokens);
            constraints.addAll(definition.constraints());
            definition
                    .defaultText()
                    .ifPresent(text -> defaults.put(definition.column().name(), text));
            return columns.add(definition.column());
        });
        List<String> sortKey = tableOptions(tokens);
        dumped.forEach(clause -> clause.digits().forEach(digits -> digits.restoreIn(columns, name)));
        Partitioning partitioning = dumped.stream()
                .flatMap(clause -> clause.partitioning().stream())
                .findFirst()
                .orElseGet(
                        () -> tokens.sees("partition", "by") ? partitioning(tokens) : new Partitioning(List.of(), 0));
        List<String> key = partitioning.key();
        int partitions = partitioning.count();
        sortKey = sortKey.isEmpty() ? tableOptions(tokens) : sortKey;
        if (!likes.isEmpty()) {
            return new Statement.CreateTableLike(
                    new Statement.CreateTable(
                            name, ifNotExists, columns, List.of(), partitions, defaults, constraints, sortKey),
                    likes,
                    key);
        }
        if (columns.isEmpty() && !constraints.isEmpty()) {
            throw SqlException.notSupported("A table without columns");
        }
        if (columns.isEmpty()) {
            tokens.expect("as");
            Statement.Query query = Statement.Query.read(tokens);
            tokens.refuse("CREATE TABLE AS ... %s", "with data", "with no data");
            return new Statement.CreateTableAs(name, ifNotExists, key, partitions, sortKey, query);
        }
        ColumnLists.checkWidth(columns);
        ColumnLists.positions(columns.stream().map(Column::name).toList(), columns, name);
        return new Statement.CreateTable(
                name,
                ifNotExists,
                columns,
                ColumnLists.positions(key, columns, name),
                partitions,
                defaults,
                constraints,
                sortKey);
    }

    private static Dumped dumped(Tokens tokens) {
        return new Dumped(
                tokens.sees("partition", "by") ? Optional.of(partitioning(tokens)) : Optional.empty(),
                DumpedDigits.read(tokens));
    }

    private static Partitioning partitioning(Tokens tokens) {
        tokens.expect("partition", "by");
        if (!tokens.sees("hash", "(")) {
            throw SqlException.notSupported("Partitioning other than by HASH (columns)");
        }
        tokens.next();
        List<String> key = tokens.list(tokens::name);
        if (tokens.atEnd()) {
            throw SqlException.notSupported("PARTITION BY HASH without PARTITIONS n");
        }
        tokens.expect("partitions");
        int partitions = tokens.integer();
        if (partitions < 1 || partitions > Table.MOST_PARTITIONS) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "PARTITIONS must be from 1 to " + Table.MOST_PARTITIONS);
        }
        return new Partitioning(key, partitions);
    }

    /** Returns the sort key, and refuses what else PostgreSQL has here. */
    private static List<String> tableOptions(Tokens tokens) {
        List<String> sortKey = TableParameters.sortKeyOfNew(tokens);
        tokens.accept("on", "commit", "preserve", "rows");
        tokens.refuse(
                "CREATE TABLE ... %s", "on commit", "with", "inherits", "using", "tablespace", "partition of", "of");
        return sortKey;
    }

    /** No table has anything else that could be included. */
    private static Statement.CreateTableLike.Like like(Tokens tokens, int position) {
        String table = TableNames.of(tokens.dottedName());
        Set<String> wanted = new HashSet<>();
        while (tokens.sees("including") || tokens.sees("excluding")) {
            boolean included = tokens.next().is("including");
            Token what = tokens.next();
            if (!what.is("all") && !what.isOneOf(COPIED_BY_LIKE)) {
                throw what.syntaxError();
            }
            Set<String> named = what.is("all") ? COPIED_BY_LIKE : Set.of(what.text());
            boolean _ = included ? wanted.addAll(named) : wanted.removeAll(named);
        }
        return new Statement.CreateTableLike.Like(
                position,
                table,
                wanted.contains("defaults"),
                wanted.contains("comments"),
                wanted.contains("constraints"),
                wanted.contains("indexes"),
                wanted.contains("identity"));
    }

    private static Statement createView(Tokens tokens, boolean replace, boolean temporary) {
        String name = newName(tokens.dottedName(), temporary);
        List<String> columns = tokens.list(tokens::name);
        // Every view is such a barrier.
        if (!tokens.accept("with", "(", "security_barrier", ")")
                && !tokens.accept("with", "(", "security_barrier", "=", "true", ")")
                && tokens.sees("with")) {
            throw SqlException.notSupported("A view with options");
        }
        tokens.expect("as");
        String text = tokens.rest();
        Statement.Query query = Statement.Query.read(tokens);
        tokens.refuse("%s", "with check option", "with local check option", "with cascaded check option");
        if (query.parameterCount() > 0) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "a view cannot have parameters");
        }
        return new Statement.CreateView(name, replace, columns, query, text);
    }

    static boolean cascades(Tokens tokens) {
        return dependents(tokens) == Dependents.CASCADE;
    }

    static Dependents dependents(Tokens tokens) {
        return tokens.acceptOneOf(Dependents.RESTRICT, Dependents.CASCADE).orElse(Dependents.UNSAID);
    }

    static Statement drop(Tokens tokens, ObjectStatement.Kind kind) {
        boolean ifExists = tokens.accept("if", "exists");
        List<String> names = new ArrayList<>();
        do {
            names.add(TableNames.of(tokens.dottedName()));
        } while (tokens.accept(","));
        return kind == ObjectStatement.Kind.VIEW
                ? new Statement.DropView(names, ifExists, cascades(tokens))
                : new Statement.DropTable(kind, names, ifExists, dependents(tokens));
    }

    static Statement insert(Tokens tokens) {
        UnaryOperator<QueryNode> with = CorrectionGrammar.with(tokens);
        tokens.expect("insert", "into");
        String table = TableNames.of(tokens.dottedName());
        Optional<String> alias = tokens.accept("as") ? Optional.of(tokens.name()) : Optional.empty();
        List<String> columns = QueryGrammar.startsQuery(tokens.peek(1)) ? List.of() : tokens.list(tokens::name);
        boolean overrides = tokens.accept("overriding", "system", "value");
        tokens.refuse("INSERT ... %s", "overriding user value");
        Statement.Query source = columns.isEmpty() && tokens.accept("default", "values")
                ? new Statement.Query(
                        new QueryNode.ValuesList(
                                List.of(List.of(new ExpressionNode.DefaultValue(Span.NONE))), Span.NONE),
                        tokens.parameters())
                : Statement.Query.read(tokens);
        Optional<OnConflict> onConflict = CorrectionGrammar.onConflict(tokens, alias);
        if (alias.isPresent() && onConflict.isEmpty()) {
            throw SqlException.notSupported("An alias in an INSERT without ON CONFLICT");
        }
        List<SelectItem> returning = CorrectionGrammar.returning(tokens);
        Statement.Query parts = returning.isEmpty() && onConflict.isEmpty()
                ? new Statement.Query(with.apply(source.tree()), source.parameters())
                : new Statement.Query(
                        with.apply(CorrectionGrammar.partsOf(source.tree(), onConflict, returning)),
                        tokens.parameters());
        return new Statement.Insert(table, columns, overrides, source, onConflict, returning, parts);
    }

    static Statement undrop(Tokens tokens) {
        return new Statement.UndropTable(
                TableNames.of(tokens.dottedName()),
                tokens.accept("as") ? Optional.of(TableNames.of(tokens.dottedName())) : Optional.empty());
    }
}
