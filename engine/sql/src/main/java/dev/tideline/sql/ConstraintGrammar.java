package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.parse.ExpressionGrammar;
import dev.tideline.sql.parse.QueryGrammar;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.SyntaxNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Parses PRIMARY KEY, UNIQUE, CHECK and foreign keys. */
final class ConstraintGrammar {
    private static final List<String> ACTIONS = List.of("no action", "restrict", "cascade", "set null", "set default");

    private static final String NOT_ENFORCED = "NOT ENFORCED";
    private static final String NOT_VALID = "NOT VALID";

    private ConstraintGrammar() {}

    /** Reads a constraint of a whole table, if one comes next. */
    static Optional<TableConstraint> ofTable(Tokens tokens) {
        Optional<String> name = name(tokens);
        if (tokens.sees("exclude", "(") || tokens.sees("exclude", "using")) {
            throw tokens.peek().notSupported("An exclusion constraint");
        }
        Optional<TableConstraint> constraint = tokens.accept("foreign", "key")
                ? Optional.of(foreignKey(tokens, name, columns(tokens)))
                : keyOrCheck(tokens, name, () -> columns(tokens));
        if (constraint.isEmpty() && name.isPresent()) {
            throw tokens.peek().syntaxError();
        }
        return constraint;
    }

    /** Likewise beside a column, after any name. */
    static Optional<TableConstraint> ofColumn(Tokens tokens, Optional<String> name, String column) {
        return tokens.sees("references")
                ? Optional.of(foreignKey(tokens, name, List.of(column)))
                : keyOrCheck(tokens, name, () -> List.of(column));
    }

    static Optional<String> name(Tokens tokens) {
        return tokens.accept("constraint") ? Optional.of(tokens.name()) : Optional.empty();
    }

    /** What may follow UNIQUE, or the columns of a unique index. */
    static void distinctNulls(Tokens tokens) {
        tokens.refuse("%s", "nulls not distinct");
        tokens.accept("nulls", "distinct");
    }

    private static Optional<TableConstraint> keyOrCheck(
            Tokens tokens, Optional<String> name, Supplier<List<String>> columns) {
        if (tokens.accept("check")) {
            return Optional.of(check(tokens, name));
        }
        boolean isPrimary = tokens.accept("primary", "key");
        if (!isPrimary && !tokens.accept("unique")) {
            return Optional.empty();
        }
        distinctNulls(tokens);
        tokens.refuse("A key %s", "using index");
        TableConstraint key =
                new TableConstraint.Key(name.map(given -> TableNames.ofNew(List.of(given))), columns.get(), isPrimary);
        tokens.refuse("A key with %s", "include", "with", "using index");
        if (!timing(tokens).isEmpty()) {
            throw SqlException.notSupported("A deferrable key");
        }
        return Optional.of(key);
    }

    private static List<String> columns(Tokens tokens) {
        tokens.expect("(");
        List<String> names = tokens.separated(tokens::name);
        tokens.expect(")");
        return names;
    }

    private static TableConstraint check(Tokens tokens, Optional<String> name) {
        // A dump has more parentheses, and must not gain another pair each time that it is restored.
        int enclosing = enclosingPairs(tokens);
        for (int pair = 0; pair < enclosing; pair++) {
            tokens.expect("(");
        }
        String rest = tokens.rest();
        int start = tokens.peek().offset();
        ExpressionNode condition = ExpressionGrammar.expression(tokens);
        int end = tokens.peek(-1).end();
        for (int pair = 0; pair < enclosing; pair++) {
            tokens.expect(")");
        }
        if (!tokens.parameters().isEmpty()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "a constraint cannot have parameters");
        }
        List<String> pieces = new ArrayList<>();
        List<String> columns = new ArrayList<>();
        int from = start;
        for (ExpressionNode.ColumnName column : columnsIn(condition)) {
            pieces.add(rest.substring(from - start, column.span().start() - start));
            columns.add(column.path().getLast());
            from = column.span().end();
        }
        pieces.add(rest.substring(from - start, end - start));
        // No table inherits.
        tokens.accept("no", "inherit");
        tokens.refuse("CHECK ... %s", "not enforced");
        return new TableConstraint.Check(name, pieces, columns, !tokens.accept("not", "valid"));
    }

    /** One, or two if the second pair encloses all the rest too. */
    private static int enclosingPairs(Tokens tokens) {
        if (!tokens.sees("(", "(")
                || (QueryGrammar.startsQuery(tokens.peek(2)) && !tokens.peek(2).is("("))) {
            return 1;
        }
        int ahead = 2;
        for (int depth = 1; depth > 0 && tokens.peek(ahead).kind() != Token.Kind.END; ahead++) {
            depth += tokens.peek(ahead).is("(") ? 1 : tokens.peek(ahead).is(")") ? -1 : 0;
        }
        return tokens.peek(ahead).is(")") ? 2 : 1;
    }

    /** In the order of the text. */
    static Collection<ExpressionNode.ColumnName> columnsIn(ExpressionNode condition) {
        Map<Integer, ExpressionNode.ColumnName> byStart = new TreeMap<>();
        Deque<SyntaxNode> nodes = new ArrayDeque<>(List.of(condition));
        while (!nodes.isEmpty()) {
            SyntaxNode node = nodes.remove();
            if (node instanceof QueryNode || node instanceof ExpressionNode.Star) {
                throw SqlException.notSupported("A subquery or a whole row in a check constraint or a USING");
            }
            if (node instanceof ExpressionNode.ColumnName column) {
                byStart.put(column.span().start(), column);
            }
            nodes.addAll(node.children());
        }
        return byStart.values();
    }

    private static TableConstraint foreignKey(Tokens tokens, Optional<String> name, List<String> columns) {
        tokens.expect("references");
        String target = TableNames.of(tokens.dottedName());
        List<String> targetColumns = tokens.list(tokens::name);
        List<String> clauses = new ArrayList<>();
        if (!tokens.accept("match", "simple") && tokens.accept("match", "full")) {
            clauses.add("MATCH FULL");
        }
        Optional<String> early = action(tokens, "delete");
        List<String> actions = Stream.of(action(tokens, "update"), early.or(() -> action(tokens, "delete")))
                .flatMap(Optional::stream)
                .filter(clause -> !clause.endsWith("NO ACTION"))
                .toList();
        clauses.addAll(actions);
        Set<String> claims = claims(tokens);
        clauses.addAll(timing(tokens));
        claims.addAll(claims(tokens));
        for (String action : actions) {
            if (!action.endsWith("RESTRICT") && !claims.contains(NOT_ENFORCED)) {
                throw new SqlException(
                        SqlState.NOT_SUPPORTED,
                        ("%s is not supported, since foreign keys are only declared. Leave it out, or write %1$s NOT ENFORCED, "
                                        + "and have your program change the referring rows.")
                                .formatted(action));
            }
        }
        // As in PostgreSQL, the first implies the second.
        Stream.of(NOT_ENFORCED, NOT_VALID).filter(claims::contains).findFirst().ifPresent(clauses::add);
        return new TableConstraint.ForeignKey(name, columns, target, targetColumns, clauses);
    }

    /** What a foreign key says of its rows, in any order. */
    private static Set<String> claims(Tokens tokens) {
        Set<String> claims = new HashSet<>();
        while (tokens.accept("not", "enforced") || tokens.accept("not", "valid")) {
            claims.add(tokens.peek(-1).is("valid") ? NOT_VALID : NOT_ENFORCED);
        }
        tokens.refuse("A foreign key that is %s", "enforced");
        return claims;
    }

    private static Optional<String> action(Tokens tokens, String event) {
        if (!tokens.accept("on", event)) {
            return Optional.empty();
        }
        for (String action : ACTIONS) {
            if (tokens.accept(action.split(" "))) {
                return Optional.of(("on " + event + " " + action).toUpperCase(Locale.ROOT));
            }
        }
        throw tokens.peek().syntaxError();
    }

    private static List<String> timing(Tokens tokens) {
        boolean isDeferrable = !tokens.accept("not", "deferrable") && tokens.accept("deferrable");
        if (!tokens.accept("initially", "immediate") && tokens.accept("initially", "deferred")) {
            return List.of("DEFERRABLE", "INITIALLY DEFERRED");
        }
        return isDeferrable ? List.of("DEFERRABLE") : List.of();
    }
}
