package dev.tideline.sql.bind;

import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.bind.BoundNames.NamedJoin;
import dev.tideline.sql.bind.BoundNames.Use;
import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.Star;
import dev.tideline.sql.tree.FromNode;
import dev.tideline.sql.tree.FromNode.Aliased;
import dev.tideline.sql.tree.FromNode.TableName;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.SyntaxNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Spells the relations of a stored text as they are today. An alias gives each the names that the text knows, and gives later
 * columns names that it does not use, so that its other names need no change. Only stars must then be written out.
 * See journal/decisions/access/definitions-are-printed-from-their-binding.md.
 */
final class PortableTables {
    private static final String LOST_ROW = "a whole row that a dump cannot spell: replace the definition";

    private final String query;
    private final List<Token> tokens;
    private final List<TableMention> mentions;
    private final BoundNames bound;
    private final List<Use> uses;
    private final Respelling text;
    private final Optional<PortableRow> policyRow;

    /** The names that a later column or a new alias must not have. */
    private final Set<String> taken;

    /** The starts of those that become a subquery of their old columns, since an alias will not do. */
    private final Set<Integer> inSubqueries = new HashSet<>();

    /** By a table's name as it is written, where its last part will not do for an alias. */
    private final Map<String, String> newAliases = new HashMap<>();

    /** By the place of a table in its FROM, and a later column's name. Subqueries that are alike must stay so, as a GROUP BY needs. */
    private final Map<List<Object>, String> newColumnNames = new HashMap<>();

    /** @param uses empty if the text could not be bound */
    PortableTables(
            String query,
            List<TableMention> mentions,
            BoundNames bound,
            Optional<List<Use>> uses,
            Respelling text,
            Optional<PortableRow> policyRow) {
        this.query = query;
        this.tokens = Lexer.tokens(query);
        this.mentions = mentions;
        this.bound = bound;
        this.uses = uses.orElse(List.of());
        this.text = text;
        this.policyRow = policyRow;
        this.taken =
                tokens.stream().filter(Token::isName).map(Token::text).collect(Collectors.toCollection(HashSet::new));
        mentions.stream()
                .filter(mention -> uses.isEmpty()
                        ? mention.source().hasOtherColumns()
                        : mention.source().isReshaped()
                                && mention.namedJoin().isPresent()
                                && wholeRowsOf(mention).isEmpty())
                .forEach(mention -> inSubqueries.add(mention.start()));
    }

    /** False if a whole row could not be spelled. The text then names a column that does not exist, and cannot be run. */
    boolean respell() {
        policyRow.ifPresent(row -> taken.add(row.table().source().name().name()));
        if (!uses.isEmpty()
                && mentions.stream().anyMatch(mention -> mention.source().isAltered())) {
            chooseAliases();
            List<Use> stars = uses.stream().filter(Use::isOutput).toList();
            for (Use star : stars) {
                if (!reshapedIn(star).isEmpty() && writtenOut(star).isEmpty()) {
                    reshapedIn(star).forEach(mention -> inSubqueries.add(mention.start()));
                }
            }
            mentions.stream()
                    .flatMap(mention -> mention.namedJoin().stream())
                    .sorted(Comparator.comparingInt(join -> join.span().end()))
                    .forEachOrdered(this::hideLaterColumns);
            uses.forEach(this::respellQualifier);
            for (Use star : stars) {
                if (!reshapedIn(star).isEmpty()) {
                    replaceStar(star.node(), writtenOut(star).orElseThrow());
                }
            }
        }
        mentions.forEach(this::respell);
        List<Use> lost = mentions.stream()
                .filter(mention -> inSubqueries.contains(mention.start()))
                .flatMap(mention -> wholeRowsOf(mention).stream())
                .toList();
        lost.forEach(use -> text.replace(use.node().span(), QuotingFunctions.name(LOST_ROW)));
        return lost.isEmpty();
    }

    /** Not those of a join around it, which has others' columns too. */
    private List<Use> wholeRowsOf(TableMention mention) {
        String name = mention.alias().map(Aliased::alias).orElse(mention.shortName());
        return uses.stream()
                .filter(use -> use.isWholeRow()
                        && !use.table().isEmpty()
                        && use.table().getLast().equals(name)
                        && use.fieldsOfTable().stream()
                                .flatMap(fields -> shown(fields).stream())
                                .map(field -> bound.originOf(field)
                                        .map(place -> place.span().start()))
                                .collect(Collectors.toSet())
                                .equals(Set.of(Optional.of(mention.start()))))
                .toList();
    }

    /** A table whose whole row is read must stay a table. So the join around it becomes a subquery of its old columns. */
    private void hideLaterColumns(Aliased join) {
        Predicate<TableMention> isInside = mention -> isReshaped(mention)
                && mention.namedJoin()
                        .filter(own -> own.span().equals(join.span()))
                        .isPresent();
        List<TableMention> inside = mentions.stream().filter(isInside).toList();
        if (inside.isEmpty() || !showsItsShape(join, inside.getFirst().select())) {
            return;
        }
        Optional<NamedJoin> found = bound.joinAt(join);
        Optional<String> outputs = found.map(NamedJoin::names)
                .flatMap(names -> writtenOut(names.columns(), field -> tableWith(field, names), isInside));
        // LATERAL shows the neighbours to all of the join, and not only to its own lateral items.
        List<Use> captured = usesIn(join)
                .filter(use ->
                        found.filter(named -> named.neighbourWouldTake(use)).isPresent())
                .toList();
        boolean mustBeLateral = found.filter(named -> usesIn(join).anyMatch(named::readsNeighbour))
                .isPresent();
        boolean mayBeLateral = captured.isEmpty()
                || (mustBeLateral
                        && captured.stream()
                                .allMatch(
                                        use -> qualify(use, found.orElseThrow().lateral())));
        if (outputs.isEmpty() || (mustBeLateral && !mayBeLateral)) {
            inside.forEach(mention -> inSubqueries.add(mention.start()));
            return;
        }
        int close = tokenAt(join.item().span().end()) - 1;
        while (tokens.get(close + 1).is(")")) {
            close++;
        }
        int open = close;
        for (int depth = 1;
                depth > 0;
                depth += tokens.get(open).is(")") ? 1 : tokens.get(open).is("(") ? -1 : 0) {
            open--;
        }
        text.enclose(
                tokens.get(open).offset(),
                tokens.get(close).end(),
                (mayBeLateral && hasLateralItem(join.item()) ? "LATERAL " : "") + "(SELECT " + outputs.get() + " FROM ",
                ")");
    }

    /** Whether anything goes by the number or the places of its columns. Names alone are safe behind its tables' aliases. */
    private boolean showsItsShape(Aliased join, Select select) {
        return !join.columns().isEmpty()
                || bound.isInAnother(join)
                || uses.stream()
                        .filter(use -> use.isOutput() || use.isWholeRow())
                        .anyMatch(use -> use.table().isEmpty()
                                ? hasOutput(select, use.node())
                                : use.table().getLast().equals(join.alias()));
    }

    /** Spells a column of an enclosing query so that no neighbour can take it. False if its table has no name that is free for that. */
    private boolean qualify(Use use, Scope lateral) {
        Optional<String> ofPolicy = policyRow
                .filter(row -> mentions.stream()
                        .noneMatch(other -> other.alias().isEmpty()
                                && other.source()
                                        .name()
                                        .equals(row.table().source().name())))
                .flatMap(row -> row.withSchema(use));
        Optional<String> spelled = ofPolicy.or(() -> use.field()
                .filter(field -> policyRow.filter(row -> row.has(field)).isEmpty())
                .flatMap(field -> use.scopes()
                        .flatMap(scope -> tableWith(field, scope.names()).stream())
                        .findFirst()
                        .filter(table -> Stream.of(use.scope(), lateral).allMatch(scope -> isNearest(table, scope)))
                        .filter(table -> table.getValue().stream()
                                        .filter(other -> other.name().equals(field.name()))
                                        .count()
                                == 1)
                        .filter(_ -> !field.isHidden())
                        .map(table ->
                                QuotingFunctions.name(aliasOf(table)) + "." + QuotingFunctions.name(field.name()))));
        spelled.ifPresent(name -> text.replace(use.node().span(), name));
        return spelled.isPresent();
    }

    @SuppressWarnings("ReferenceEquality") // Two tables may have equal columns.
    private static boolean isNearest(Map.Entry<String, List<Field>> table, Scope from) {
        return Stream.iterate(from, Objects::nonNull, Scope::outer)
                .flatMap(scope -> Stream.ofNullable(scope.names().tables().get(table.getKey())))
                .findFirst()
                .filter(fields -> fields == table.getValue())
                .isPresent();
    }

    private Stream<Use> usesIn(Aliased join) {
        return uses.stream()
                .filter(use -> use.node().span().start() >= join.item().span().start()
                        && use.node().span().end() <= join.item().span().end());
    }

    private static boolean hasLateralItem(FromNode item) {
        return switch (item) {
            case FromNode.Join join -> hasLateralItem(join.left()) || hasLateralItem(join.right());
            case Aliased named -> hasLateralItem(named.item());
            case FromNode.DerivedTable table -> table.lateral();
            default -> item instanceof FromNode.TableFunction;
        };
    }

    /** An alias takes away the name with a schema, by which the text may tell two tables apart. */
    private void chooseAliases() {
        List<TableMention> bare =
                mentions.stream().filter(mention -> mention.alias().isEmpty()).toList();
        Set<String> namedWithSchema = uses.stream()
                .filter(use -> use.table().size() > 1)
                .flatMap(use -> qualifiedBy(use).stream())
                .map(TableMention::written)
                .collect(Collectors.toSet());
        for (TableMention mention : bare) {
            if ((mention.source().isAltered() && namedWithSchema.contains(mention.written()))
                    || bare.stream()
                            .anyMatch(other -> other.shortName().equals(mention.shortName())
                                    && !other.source()
                                            .name()
                                            .equals(mention.source().name()))) {
                newAliases.computeIfAbsent(mention.written(), _ -> freeName(mention.shortName()));
            }
        }
    }

    private void respellQualifier(Use use) {
        qualifiedBy(use).map(mention -> newAliases.get(mention.written())).ifPresent(alias -> {
            String rest = use.node() instanceof ExpressionNode.ColumnName name && !use.isWholeRow()
                    ? QuotingFunctions.name(name.path().getLast())
                    : "*";
            text.replace(use.node().span(), QuotingFunctions.name(alias) + "." + rest);
        });
    }

    private Optional<TableMention> qualifiedBy(Use use) {
        return use.fieldsOfTable().flatMap(bound::tableWith).flatMap(this::mentionAt);
    }

    private Optional<TableMention> mentionAt(TableName place) {
        return mentions.stream()
                .filter(mention -> mention.start() == place.span().start())
                .findAny();
    }

    /** The tables that would now give a star other columns. */
    private List<TableMention> reshapedIn(Use star) {
        List<TableMention> covered = star.table().isEmpty()
                ? mentions.stream()
                        .filter(mention -> hasOutput(mention.select(), star.node()))
                        .toList()
                : star.fieldsOfTable().flatMap(this::mentionOf).stream().toList();
        return covered.stream().filter(this::reshapesStars).toList();
    }

    private static boolean hasOutput(Select select, SyntaxNode star) {
        return select.items().stream()
                .anyMatch(item -> item.span().start() == star.span().start());
    }

    private Optional<TableMention> mentionOf(List<Field> table) {
        return table.stream().findFirst().flatMap(bound::originOf).flatMap(this::mentionAt);
    }

    private boolean isReshaped(TableMention mention) {
        return mention.source().isReshaped() && !inSubqueries.contains(mention.start());
    }

    private boolean reshapesStars(TableMention mention) {
        return isReshaped(mention) && mention.namedJoin().isEmpty();
    }

    private Optional<String> writtenOut(Use star) {
        Names names = star.scope().names();
        return writtenOut(
                star.fieldsOfTable().orElse(names.columns()),
                field -> star.table().isEmpty()
                        ? tableWith(field, names)
                        : star.fieldsOfTable().map(all -> Map.entry(star.table().getLast(), all)),
                this::reshapesStars);
    }

    /** Empty if a column has no name that means only it. */
    private Optional<String> writtenOut(
            List<Field> columns,
            Function<Field, Optional<Map.Entry<String, List<Field>>>> tableOf,
            Predicate<TableMention> hasLaterColumns) {
        List<Field> fields = shown(columns);
        List<String> outputs = new ArrayList<>();
        int at = 0;
        while (at < fields.size()) {
            Field field = fields.get(at);
            Optional<Map.Entry<String, List<Field>>> table = tableOf.apply(field);
            List<Field> beside = shown(table.map(Map.Entry::getValue).orElse(columns));
            String qualifier =
                    table.map(own -> QuotingFunctions.name(aliasOf(own)) + ".").orElse("");
            if (table.isPresent()
                    && mentionOf(beside).filter(hasLaterColumns).isEmpty()
                    && beside.stream().allMatch(other -> isAmong(other, fields))) {
                outputs.add(qualifier + "*");
                at += beside.size();
            } else if (beside.stream()
                            .filter(other -> other.name().equals(field.name()))
                            .count()
                    == 1) {
                if (table.isEmpty()) {
                    taken.add(field.name());
                }
                outputs.add(qualifier + QuotingFunctions.name(field.name()));
                at++;
            } else {
                return Optional.empty();
            }
        }
        return Optional.of(String.join(", ", outputs));
    }

    /** Under its shortest name. A column that USING has merged belongs to none. */
    private static Optional<Map.Entry<String, List<Field>>> tableWith(Field field, Names names) {
        return names.tables().entrySet().stream()
                .filter(table -> isAmong(field, table.getValue()))
                .min(Comparator.comparingInt(table -> table.getKey().length()));
    }

    private String aliasOf(Map.Entry<String, List<Field>> table) {
        return bound.tableWith(table.getValue())
                .flatMap(this::mentionAt)
                .map(this::aliasOf)
                .orElse(table.getKey());
    }

    private String aliasOf(TableMention mention) {
        return mention.alias()
                .map(Aliased::alias)
                .orElseGet(() -> newAliases.getOrDefault(mention.written(), mention.shortName()));
    }

    /** Columns of different tables may be equal. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isAmong(Field field, List<Field> fields) {
        return fields.stream().anyMatch(other -> other == field);
    }

    private static List<Field> shown(List<Field> fields) {
        return fields.stream().filter(field -> !field.isHidden()).toList();
    }

    /** The star of {@code TABLE t} is that whole query. */
    private void replaceStar(SyntaxNode star, String outputs) {
        Token first = tokens.get(tokenAt(star.span().start()));
        if (first.is("table")) {
            text.replace(first.offset(), first.end(), "SELECT " + outputs + " FROM");
        } else {
            text.replace(star.span(), outputs);
        }
    }

    private void respell(TableMention mention) {
        SourceToday source = mention.source();
        String name = source.isStillNamed()
                ? query.substring(mention.start(), mention.name().span().end())
                : source.qualified();
        String alias = aliasOf(mention);
        if (!source.hasOtherColumns()
                && (mention.alias().isPresent() || alias.equals(source.name().name()))) {
            text.replace(mention.name().span(), name);
            return;
        }
        // ONLY, and a star after the name, change nothing.
        int first = tokenAt(mention.start());
        int next = tokenAt(mention.name().span().end());
        boolean isWrapped =
                tokens.get(first - 1).is("(") && tokens.get(first - 2).is("only");
        int start = tokens.get(first - (isWrapped ? 2 : tokens.get(first - 1).is("only") ? 1 : 0))
                .offset();
        int end = mention.alias()
                .map(given -> given.span().end())
                .orElse(tokens.get(isWrapped || tokens.get(next).is("*") ? next : next - 1)
                        .end());
        if (inSubqueries.contains(mention.start())) {
            String columns = IntStream.range(0, source.columnsThen().size())
                    .mapToObj(
                            place -> source.spelled(place) + " AS " + QuotingFunctions.name(mention.columnName(place)))
                    .collect(Collectors.joining(", "));
            text.replace(start, end, name);
            text.enclose(
                    start,
                    mention.sample().map(sample -> sample.span().end()).orElse(end),
                    "(SELECT " + columns + " FROM ",
                    ") " + QuotingFunctions.name(alias));
        } else {
            text.replace(start, end, name + " " + QuotingFunctions.name(alias) + columnAliases(mention));
        }
        if (mention.select().items().size() == 1
                && mention.select().items().getFirst().value() instanceof Star star
                && star.span().start() == mention.select().span().start()
                && !isReshaped(mention)) {
            replaceStar(star, "*");
        }
    }

    /** Up to the last column that needs one. */
    private String columnAliases(TableMention mention) {
        SourceToday source = mention.source();
        boolean joinsByAllNames = tokens.stream().anyMatch(token -> token.is("natural"));
        long place = mentions.stream()
                .filter(other ->
                        other.select().span().start() == mention.select().span().start()
                                && other.start() < mention.start())
                .count();
        List<String> names = new ArrayList<>();
        int needed = 0;
        for (String today : source.columns()) {
            int placeThen = source.placesThen().get(names.size());
            if (placeThen >= 0) {
                names.add(mention.columnName(placeThen));
            } else {
                boolean isFree = !joinsByAllNames
                        && !taken.contains(today)
                        && !source.columnsThen().contains(today);
                names.add(isFree ? today : newColumnNames.computeIfAbsent(List.of(place, today), _ -> freeName(today)));
            }
            needed = names.getLast().equals(today) ? needed : names.size();
        }
        return needed == 0
                ? ""
                : names.stream().limit(needed).map(QuotingFunctions::name).collect(Collectors.joining(", ", " (", ")"));
    }

    /** It is short, so that no limit on names' lengths cuts off its number. */
    private String freeName(String like) {
        String stem = like.codePoints()
                .limit(14)
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
        for (int number = 1; ; number++) {
            String name = stem + "_" + number;
            if (mentions.stream()
                            .map(TableMention::source)
                            .noneMatch(source -> source.columns().contains(name)
                                    || source.columnsThen().contains(name))
                    && taken.add(name)) {
                return name;
            }
        }
    }

    /** The index of the first token that starts here or later. */
    private int tokenAt(int offset) {
        return (int) tokens.stream().takeWhile(token -> token.offset() < offset).count();
    }
}
