package dev.tideline.sql.bind;

import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.bind.BoundNames.Use;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.tree.SyntaxNode;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Spells the names that mean a policy's own row. Its table can have no alias, so each gets today's name. */
record PortableRow(TableMention table, BoundNames bound, Respelling text) {
    /** Tells whether it has changed anything. */
    boolean respell(SyntaxNode node, Binding binding) {
        if (node instanceof FunctionCall call && respellAsJson(call)) {
            return true;
        }
        Optional<String> spelled = bound.useOf(node).flatMap(this::spelled);
        spelled.ifPresent(today -> text.replace(node.span(), today));
        boolean isChanged = spelled.isPresent();
        for (SyntaxNode child : node.children()) {
            isChanged |= respell(child, binding);
        }
        if (isChanged
                && node instanceof SelectItem item
                && item.alias() == null
                && !(item.value() instanceof ExpressionNode.Star)) {
            String name = new OutputNames(binding).of(item);
            text.enclose(item.span().start(), item.span().end(), "", " AS " + QuotingFunctions.name(name));
        }
        return isChanged;
    }

    /** In a policy, the row has the columns that it had, under their names of then. */
    private boolean respellAsJson(FunctionCall call) {
        Optional<Use> row = call.arguments().stream()
                .filter(_ -> WholeRows.makesJson(call) && source().hasOtherColumns())
                .flatMap(argument -> bound.useOf(argument).stream())
                .filter(use -> use.isWholeRow() && namesTable(use))
                .findAny();
        row.ifPresent(use -> text.replace(
                call.span(),
                "%s_build_object(%s)"
                        .formatted(
                                call.name().endsWith("b") ? "jsonb" : "json",
                                eachColumn(place -> QuotingFunctions.literal(table.columnName(place)) + ", "
                                        + column(place, use)))));
        return row.isPresent();
    }

    /** Empty if it may stay as it is. */
    private Optional<String> spelled(Use use) {
        SourceToday source = source();
        boolean isRenamed = !use.table().isEmpty() && !source.name().equals(source.nameThen());
        if (use.isWholeRow()) {
            return namesTable(use) ? Optional.of(qualifier(use) + ".*").filter(_ -> isRenamed) : otherRow(use);
        }
        if (use.isOutput()) {
            return namesTable(use) && source.isAltered()
                    ? Optional.of(eachColumn(
                            place -> column(place, use) + " AS " + QuotingFunctions.name(table.columnName(place))))
                    : Optional.empty();
        }
        return use.field()
                .filter(this::has)
                .map(field -> source.columnsThen().indexOf(field.name()))
                .filter(place ->
                        isRenamed || !source.spelled(place).equals(QuotingFunctions.name(table.columnName(place))))
                .map(place -> column(place, use));
    }

    boolean has(Field field) {
        return bound.originOf(field).filter(this::isTable).isPresent();
    }

    /** One of its columns, by a name that no alias hides. */
    Optional<String> withSchema(Use use) {
        return use.field()
                .filter(this::has)
                .map(field -> source().columnsThen().indexOf(field.name()))
                .filter(place -> place >= 0)
                .map(source()::spelled)
                .map(name -> name.equals("NULL") ? name : source().qualified() + "." + name);
    }

    /** A column that has come to have another table's name would be taken for it. */
    private Optional<String> otherRow(Use use) {
        String name = use.table().isEmpty() ? "" : use.table().getLast();
        if (!(use.node() instanceof ExpressionNode.ColumnName)
                || !source().columns().contains(name)) {
            return Optional.empty();
        }
        boolean isOneValue = WholeRows.isOneValue(use.scope(), List.of(name));
        return use.fieldsOfTable()
                .map(fields -> QuotingFunctions.name(name) + "."
                        + (isOneValue ? QuotingFunctions.name(fields.getFirst().name()) : "*"));
    }

    private boolean namesTable(Use use) {
        return use.fieldsOfTable()
                .flatMap(bound::tableWith)
                .filter(this::isTable)
                .isPresent();
    }

    private boolean isTable(SyntaxNode place) {
        return place.span().start() == table.start();
    }

    private String eachColumn(IntFunction<String> spelling) {
        return IntStream.range(0, source().columnsThen().size())
                .mapToObj(spelling)
                .collect(Collectors.joining(", "));
    }

    private String column(int placeThen, Use use) {
        String name = source().spelled(placeThen);
        return within(use).isEmpty() || name.equals("NULL") ? name : qualifier(use) + "." + name;
    }

    /** With the schema, if a subquery has something else under the table's name. */
    private String qualifier(Use use) {
        String name = source().name().name();
        return within(use).stream().anyMatch(scope -> scope.names().tables().containsKey(name))
                ? source().qualified()
                : QuotingFunctions.name(name);
    }

    /** The scopes of the subqueries around a name. */
    private List<Scope> within(Use use) {
        return use.scopes()
                .takeWhile(scope -> scope.names().tables().values().stream()
                        .noneMatch(fields ->
                                bound.tableWith(fields).filter(this::isTable).isPresent()))
                .toList();
    }

    private SourceToday source() {
        return table.source();
    }
}
