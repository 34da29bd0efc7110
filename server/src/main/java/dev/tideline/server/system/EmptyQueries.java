package dev.tideline.server.system;

import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.syntax.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Answers catalog queries that we cannot plan, if their form proves that they have no rows: every row would need a row
 * of something that a cluster never has, such as an index, and nothing aggregates. Any other form is left alone.
 */
final class EmptyQueries {
    private static final int MAX_TOKENS = 2000;
    private static final int MAX_DEPTH = 20;

    /** None of these is an aggregate, which would make a row out of none. The keywords may precede a parenthesis too. */
    private static final Set<String> ROW_BY_ROW =
            Set.of(("select when then else and or not in any where from operator array"
                            + " current_database trim substring unnest generate_series generate_subscripts format_type array_to_string array_upper"
                            + " _pg_expandarray pg_get_expr pg_get_indexdef pg_get_constraintdef pg_get_function_result pg_type_is_visible")
                    .split(" ", -1));

    private static final Pattern QUERY = Pattern.compile(
            "select (?<items>.+?) from (?<from>.+?)(?: where (?<where>.+?))?(?: order by (?<order>.+))?");
    private static final Pattern OTHER_FORM =
            Pattern.compile("\\b(union|intersect|except|group|having|into|window|right|full|distinct)\\b");

    /** The right side of a left join, up to its condition, unless it is a join itself. Its rows are optional. */
    private static final Pattern LEFT_JOIN =
            Pattern.compile("\\bleft (outer )?join (\\w+ \\. )?\\S+( as)?( \\w+)? on ");

    private static final String ITEM_START = "(?:^|, |\\bjoin )";
    private static final String CATALOG_ITEM = ITEM_START + "(?:pg_catalog \\. )?";
    private static final Pattern EMPTY_RELATION = Pattern.compile(CATALOG_ITEM + "pg_(constraint|index)( |$)");
    private static final Pattern SUBQUERY = Pattern.compile(ITEM_START + "#(\\d+)");
    private static final Pattern PARENTHESES = Pattern.compile("(?:(\\S+) )?#(\\d+)");

    /** There are no domains, and the only routines that the catalog lists are aggregates. */
    private static final Pattern EMPTY_KIND = Pattern.compile("(\\w+) \\. (?:(typtype) = 'd'|prokind = '[fp]')");

    /** The text inside each pair of brackets. In the text around it, the pair is a # and its index here. */
    private final List<String> groups = new ArrayList<>();

    private EmptyQueries() {}

    /** A query with the same column names and no rows, if that is surely the answer. */
    static Optional<String> answer(String text) {
        List<Token> tokens = Lexer.tokens(text);
        if (tokens.size() > MAX_TOKENS) {
            return Optional.empty();
        }
        EmptyQueries proof = new EmptyQueries();
        return proof.outline(tokens).filter(proof::hasNoRows).flatMap(EmptyQueries::withSameNames);
    }

    /** The outermost tokens with a space between them. No string or quoted name in it can be taken for a keyword. */
    private Optional<String> outline(List<Token> tokens) {
        List<List<String>> open = new ArrayList<>(List.of(new ArrayList<>()));
        for (Token token : tokens) {
            if (token.is("(") || token.is("[")) {
                open.add(new ArrayList<>());
            } else if (token.is(")") || token.is("]")) {
                if (open.size() == 1 || open.size() > MAX_DEPTH) {
                    return Optional.empty();
                }
                groups.add(String.join(" ", open.removeLast()));
                open.getLast().add((token.is("]") ? "] #" : "#") + (groups.size() - 1));
            } else if (token.kind() != Token.Kind.END) {
                open.getLast().add(word(token));
            }
        }
        return open.size() == 1 ? Optional.of(String.join(" ", open.getFirst())) : Optional.empty();
    }

    private static String word(Token token) {
        String plain = token.text().matches("\\w+") ? token.text() : "?";
        return switch (token.kind()) {
            case STRING -> "'" + plain + "'";
            case QUOTED -> '"' + plain + '"';
            default -> token.text();
        };
    }

    private boolean hasNoRows(String outline) {
        Matcher query = QUERY.matcher(outline);
        if (!query.matches()
                || OTHER_FORM.matcher(outline).find()
                || mayAggregate(query.group("items") + " , " + query.group("order"))) {
            return false;
        }
        String required = LEFT_JOIN.matcher(query.group("from")).replaceAll("on ");
        if (required.matches(".*\\bleft\\b.*")) {
            return false;
        }
        return EMPTY_RELATION.matcher(required).find()
                || SUBQUERY.matcher(required).results().anyMatch(item -> hasNoRows(group(item.group(1))))
                || asksForEmptyKind(String.valueOf(query.group("where")), required);
    }

    private static boolean asksForEmptyKind(String where, String from) {
        if (where.matches(".*\\b(or|between|case)\\b.*")) {
            return false;
        }
        return Stream.of(where.split(" and ", -1))
                .map(EMPTY_KIND::matcher)
                .filter(Matcher::matches)
                .anyMatch(kind -> {
                    String relation = kind.group(2) == null ? "pg_proc " : "pg_type ";
                    return Pattern.compile(CATALOG_ITEM + relation + kind.group(1) + "( |$)")
                            .matcher(from)
                            .find();
                });
    }

    private boolean mayAggregate(String outline) {
        return PARENTHESES.matcher(outline).results().anyMatch(call -> {
            String before = call.group(1);
            boolean isCall = before != null && !before.matches("[\\p{Punct}&&[^\"_]]+");
            return (isCall && !ROW_BY_ROW.contains(before)) || mayAggregate(group(call.group(2)));
        });
    }

    private String group(String index) {
        return groups.get(Integer.parseInt(index));
    }

    private static Optional<String> withSameNames(String outline) {
        String items = outline.substring("select ".length(), outline.indexOf(" from "));
        List<String> names =
                Stream.of(items.split(" , ", -1)).map(EmptyQueries::columnName).toList();
        return names.contains("*") || names.contains("?")
                ? Optional.empty()
                : Optional.of(names.stream()
                        .collect(Collectors.joining("\", NULL AS \"", "SELECT NULL AS \"", "\" WHERE false")));
    }

    /** An item's alias, column or function. */
    private static String columnName(String item) {
        String named = item.replaceFirst("( :: (\\w+ \\. )?\\w+)+$", "").replaceFirst("( ])? #\\d+$", "");
        String last = named.substring(named.lastIndexOf(' ') + 1);
        return last.matches("null|true|false|['#\\d].*") ? "?column?" : last.replace("\"", "");
    }
}
