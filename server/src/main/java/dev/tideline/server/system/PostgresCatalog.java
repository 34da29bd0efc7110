package dev.tideline.server.system;

import dev.tideline.columns.Column;
import dev.tideline.columns.table.Table;
import dev.tideline.server.access.SearchPath;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The relations of {@code pg_catalog} and {@code information_schema}. Nothing is read until a statement names one. */
final class PostgresCatalog {
    /** Its id is its OID, with a minus before it. */
    private static final Map<String, Table> SHAPES = readShapes();

    private static final Map<String, String> VIEWS = readViews();

    /** PostgreSQL's tables have OIDs below this, and its views above. */
    private static final int FIRST_VIEW = 10_000;

    private PostgresCatalog() {}

    static Stream<Table> shapes() {
        return SHAPES.values().stream();
    }

    static Optional<Table> shape(String qualified) {
        return Optional.ofNullable(SHAPES.get(qualified));
    }

    static long oidOf(Table shape) {
        return -shape.id();
    }

    /** That of a table of pg_catalog. */
    static long oidOf(String name) {
        return oidOf(shape(SearchPath.CATALOG + "." + name).orElseThrow());
    }

    static boolean isTable(Table shape) {
        return oidOf(shape) < FIRST_VIEW;
    }

    static Optional<Namespace.Found> find(String qualified) {
        String query = VIEWS.get(qualified);
        return query == null
                ? shape(qualified).map(Namespace.Scanned::of)
                : Optional.of(
                        new Namespace.View(qualified, query, List.of(), false, Optional.empty(), new BuiltInNames()));
    }

    private static Map<String, Table> readShapes() {
        Map<String, Table> shapes = new LinkedHashMap<>();
        for (String entry : CatalogText.entries("catalog-relations.txt")) {
            String[] words = entry.split("[\\s:,]+", -1);
            List<Column> columns = new ArrayList<>();
            for (int at = 2; at < words.length; at += 2) {
                String type = words[at + 1];
                TypeName name = new TypeName(type.replace("?", "").replace("[]", ""), List.of(), type.contains("[]"));
                columns.add(new Column(words[at], name.type(), type.endsWith("?")));
            }
            shapes.put(words[0], new Table(-Long.parseLong(words[1]), words[0], List.copyOf(columns), List.of(), 1));
        }
        return shapes;
    }

    /** Each is given all of its relation's columns, with their types. */
    private static Map<String, String> readViews() {
        Map<String, String> views = new HashMap<>();
        Pattern form = Pattern.compile("(?s)CREATE VIEW (\\S+) \\((.*?)\\) AS\\s(.*)");
        for (String entry : CatalogText.entries("catalog.sql")) {
            var view = form.matcher(entry).results().findFirst().orElseThrow();
            Set<String> given = Set.of(view.group(2).split(",\\s+"));
            String outputs = shape(view.group(1)).orElseThrow().columns().stream()
                    .map(column -> "%s::%s AS %s"
                            .formatted(
                                    given.contains(column.name()) ? column.name() : "NULL",
                                    column.type().postgres().longName(),
                                    column.name()))
                    .collect(Collectors.joining(", "));
            views.put(view.group(1), "SELECT %s FROM (%s) given (%s)".formatted(outputs, view.group(3), view.group(2)));
        }
        return views;
    }
}
