package dev.tideline.sql;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.sql.ObjectStatement.FunctionName;
import dev.tideline.sql.ObjectStatement.FunctionParameter;
import dev.tideline.sql.bind.Binding;
import dev.tideline.sql.bind.ColumnLists;
import dev.tideline.sql.parse.ExpressionGrammar;
import dev.tideline.sql.parse.QueryGrammar;
import dev.tideline.sql.parse.TypeGrammar;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Parses the statements about functions in SQL. */
final class FunctionStatements {
    /** As in PostgreSQL. */
    private static final int MOST_PARAMETERS = 100;

    /** What may follow the first word of a type, where it could also be a parameter's name. */
    private static final Set<String> REST_OF_TYPE =
            Set.of("precision", "varying", "with", "without", "array", "default");

    private static final String BODY = "body";

    private FunctionStatements() {}

    static Statement create(Tokens tokens, boolean replace) {
        List<String> path = tokens.dottedName();
        if (path.getLast().contains(".") || path.getLast().contains("(")) {
            throw SqlException.notSupported("A dot or a parenthesis in the name of a function");
        }
        List<FunctionParameter> parameters = parameters(tokens);
        if (!tokens.accept("returns")) {
            throw invalid("function result type must be specified");
        }
        List<Column> results = new ArrayList<>();
        Optional<String> rowsOf = Optional.empty();
        boolean returnsRows = tokens.sees("table") || tokens.sees("setof");
        if (tokens.sees("table", "(") && tokens.accept("table")) {
            results.addAll(tokens.list(() -> result(tokens.name(), tokens)));
            ColumnLists.positions(results.stream().map(Column::name).toList(), results, path.getLast());
        } else if (tokens.accept("setof") && !seesType(tokens)) {
            rowsOf = Optional.of(TableNames.of(tokens.dottedName()));
        } else {
            results.add(result("", tokens));
        }
        Map<String, String> options = new HashMap<>();
        while (!tokens.atEnd()) {
            Token first = tokens.peek();
            Map.Entry<String, String> option = option(tokens);
            if (options.put(option.getKey(), option.getValue()) != null) {
                throw first.place(new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options"));
            }
        }
        String body = options.get(BODY);
        if (body == null) {
            throw invalid("no function body specified");
        }
        return new Statement.ChangeObjects(new ObjectStatement.CreateFunction(
                TableNames.of(path),
                replace,
                parameters,
                List.copyOf(results),
                rowsOf,
                returnsRows,
                "strict".equals(options.get("nulls")),
                options.getOrDefault("volatility", "volatile"),
                loneQuery(body)));
    }

    static Statement drop(Tokens tokens) {
        boolean ifExists = tokens.accept("if", "exists");
        return new Statement.ChangeObjects(new ObjectStatement.DropFunctions(
                tokens.separated(() -> name(tokens)), ifExists, TableStatements.cascades(tokens)));
    }

    static Statement alter(Tokens tokens) {
        FunctionName name = name(tokens);
        if (!tokens.accept("owner", "to")) {
            throw SqlException.notSupported("ALTER FUNCTION, other than OWNER TO,");
        }
        return new Statement.ChangeObjects(new ObjectStatement.SetFunctionOwner(name, GrantStatements.user(tokens)));
    }

    static Statement comment(Tokens tokens) {
        FunctionName name = name(tokens);
        tokens.expect("is");
        Optional<String> text = tokens.accept("null") ? Optional.empty() : Optional.of(tokens.string());
        return new Statement.ChangeObjects(
                new ObjectStatement.CommentOnFunction(name, text.filter(given -> !given.isEmpty())));
    }

    private static FunctionName name(Tokens tokens) {
        String name = TableNames.of(tokens.dottedName());
        return new FunctionName(
                name,
                tokens.sees("(")
                        ? Optional.of(parameters(tokens).stream()
                                .map(FunctionParameter::type)
                                .toList())
                        : Optional.empty());
    }

    private static List<FunctionParameter> parameters(Tokens tokens) {
        if (!tokens.sees("(")) {
            throw tokens.peek().syntaxError();
        }
        List<FunctionParameter> all = tokens.accept("(", ")") ? List.of() : tokens.list(() -> parameter(tokens));
        if (all.size() > MOST_PARAMETERS) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT, "A function may have at most %d parameters.".formatted(MOST_PARAMETERS));
        }
        for (int at = 1; at < all.size(); at++) {
            String name = all.get(at).name();
            if (!name.isEmpty()
                    && all.subList(0, at).stream()
                            .anyMatch(other -> other.name().equals(name))) {
                throw invalid("parameter name \"" + name + "\" used more than once");
            }
            if (all.get(at - 1).otherwise().isPresent()
                    && all.get(at).otherwise().isEmpty()) {
                throw invalid("input parameters after one with a default value must also have defaults");
            }
        }
        return all;
    }

    private static FunctionParameter parameter(Tokens tokens) {
        tokens.refuse("A parameter that is %s", "out", "inout", "variadic");
        tokens.accept("in");
        boolean hasName = tokens.peek(1).isName() && !tokens.peek(1).isOneOf(REST_OF_TYPE);
        String name = hasName ? tokens.name() : "";
        Type type = type(tokens);
        return new FunctionParameter(
                name,
                type,
                tokens.accept("default") || tokens.accept("=")
                        ? Optional.of(ColumnDefinition.defaultText(tokens))
                        : Optional.empty());
    }

    private static Column result(String name, Tokens tokens) {
        TypeName type = TypeGrammar.type(tokens).plain();
        return type.isBuiltIn() ? new Column(name, type(type), true) : ColumnDefinition.columnOf(name, type, true);
    }

    private static Type type(Tokens tokens) {
        return type(TypeGrammar.type(tokens).plain());
    }

    /** As in PostgreSQL, a length or a precision means nothing here. */
    private static Type type(TypeName name) {
        return new TypeName(name.name().equals("char") ? "bpchar" : name.name(), List.of(), name.isArray()).type();
    }

    private static boolean seesType(Tokens tokens) {
        try {
            Type _ = type(new Tokens(tokens.rest()));
            return true;
        } catch (SqlException error) {
            if (!Binding.mayBeOfTypes(error)) {
                throw error;
            }
            return false;
        }
    }

    /** What it is about, and its value. Some say only what PostgreSQL's planner may assume, and are dropped. */
    private static Map.Entry<String, String> option(Tokens tokens) {
        tokens.refuse("%s in CREATE FUNCTION", "set", "window", "support", "transform");
        tokens.refuse("%s (have the function read a view, which has its owner's rights)", "security definer");
        Token first = tokens.peek();
        if (tokens.accept("language")) {
            Token language = tokens.next();
            if (!language.text().equalsIgnoreCase("sql")) {
                throw language.notSupported("A function in another language than SQL");
            }
            return Map.entry("language", "sql");
        }
        if (tokens.accept("immutable") || tokens.accept("stable") || tokens.accept("volatile")) {
            return Map.entry("volatility", first.text());
        }
        if (tokens.accept("strict") || tokens.accept("returns", "null", "on", "null", "input")) {
            return Map.entry("nulls", "strict");
        }
        if (tokens.accept("called", "on", "null", "input")) {
            return Map.entry("nulls", "called");
        }
        if (tokens.accept("parallel") || tokens.accept("cost") || tokens.accept("rows")) {
            return Map.entry(first.text(), tokens.next().text());
        }
        if (tokens.accept("security", "invoker") || tokens.accept("leakproof") || tokens.accept("not", "leakproof")) {
            return Map.entry(first.text(), "");
        }
        return Map.entry(BODY, body(tokens));
    }

    private static String body(Tokens tokens) {
        if (tokens.accept("as")) {
            return tokens.string();
        }
        if (!tokens.accept("begin", "atomic")) {
            if (!tokens.sees("return")) {
                throw tokens.peek().syntaxError();
            }
            return restUpTo(tokens, 0);
        }
        String statements = restUpTo(tokens, 1);
        tokens.expect("end");
        return statements;
    }

    /** The text of all but the last few tokens. */
    private static String restUpTo(Tokens tokens, int left) {
        String rest = tokens.rest();
        int start = tokens.peek().offset();
        int end = start;
        while (tokens.peek(left).kind() != Token.Kind.END) {
            end = tokens.next().end();
        }
        return rest.substring(0, end - start);
    }

    /** Its errors have no place, since the text may have stood in quotes. */
    private static String loneQuery(String body) {
        try {
            List<String> statements = Statements.split(body);
            Tokens tokens = new Tokens(statements.size() == 1 ? statements.getFirst() : "");
            boolean isValue = tokens.accept("return");
            if (!isValue && !QueryGrammar.startsQuery(tokens.peek())) {
                throw SqlException.notSupported("A function whose body is anything but one query");
            }
            String text = tokens.rest();
            int start = tokens.peek().offset();
            if (isValue) {
                ExpressionGrammar.expression(tokens);
            } else {
                Statement.Query.read(tokens);
            }
            if (!tokens.atEnd()) {
                throw tokens.peek().syntaxError();
            }
            return (isValue ? "SELECT " : "")
                    + text.substring(0, tokens.peek(-1).end() - start);
        } catch (SqlException error) {
            throw error.at(0);
        }
    }

    private static SqlException invalid(String message) {
        return new SqlException(SqlState.INVALID_FUNCTION_DEFINITION, message);
    }
}
