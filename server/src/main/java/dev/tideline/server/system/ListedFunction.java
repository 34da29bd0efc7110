package dev.tideline.server.system;

import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.FunctionHead;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.RelationName;
import dev.tideline.plan.function.QuotingFunctions;
import java.util.Locale;
import java.util.stream.Collectors;

/** A user's function as the catalog lists it. Its texts are PostgreSQL's, and mean the same in any session. */
record ListedFunction(long oid, long schemaOid, StoredView stored, Details details) {
    RelationName name() {
        return StoredFunctions.nameOf(stored);
    }

    FunctionHead head() {
        return stored.function().orElseThrow();
    }

    String arguments(boolean withDefaults) {
        return head().parameters().stream()
                .map(parameter -> declared(parameter.name(), parameter.type())
                        + parameter
                                .otherwise()
                                .filter(_ -> withDefaults)
                                .map(text -> " DEFAULT "
                                        + PortableTexts.inDefault(
                                                text,
                                                parameter.type(),
                                                stored.timeZone().orElseThrow()))
                                .orElse(""))
                .collect(Collectors.joining(", "));
    }

    String result() {
        String columns = stored.columns().stream()
                .map(column -> declared(column.name(), column.type()))
                .collect(Collectors.joining(", "));
        return switch (head().result()) {
            case VALUE -> columns;
            case SET_OF_VALUES -> "SETOF " + columns;
            case TABLE -> "TABLE(" + columns + ")";
        };
    }

    int resultOid() {
        int record = 2249;
        return stored.columns().size() > 1
                ? record
                : stored.columns().getFirst().type().postgres().oid();
    }

    /** In this form PostgreSQL too ties it to what it names. */
    String body(Viewer viewer) {
        return "BEGIN ATOMIC\n " + new ViewDefinition(stored, viewer).text() + "\nEND";
    }

    String definition(Viewer viewer) {
        return "CREATE OR REPLACE FUNCTION %s(%s)\n RETURNS %s\n LANGUAGE sql\n %s%s\n%s\n"
                .formatted(
                        CatalogFacts.quoted(name()),
                        arguments(true),
                        result(),
                        head().volatility().toUpperCase(Locale.ROOT),
                        head().isStrict() ? " STRICT" : "",
                        body(viewer));
    }

    private static String declared(String name, Type type) {
        return (name.isEmpty() ? "" : QuotingFunctions.name(name) + " ")
                + type.element()
                        .enumLabels()
                        .map(own -> QuotingFunctions.name(own.name()) + (type.isArray() ? "[]" : ""))
                        .orElse(type.postgres().longName());
    }
}
