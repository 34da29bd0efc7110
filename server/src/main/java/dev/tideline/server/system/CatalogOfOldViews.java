package dev.tideline.server.system;

import dev.tideline.server.access.SearchPath;
import dev.tideline.sql.bind.Namespace;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** What the names of the catalog's relations mean in a view that was stored before revision 7. */
final class CatalogOfOldViews {
    private static final Map<String, String> VIEWS = CatalogText.entries("catalog-of-old-views.sql").stream()
            .map(statement -> statement.split("\\s+", 5))
            .collect(Collectors.toMap(words -> words[2], words -> words[4]));

    private static final Map<String, List<String>> COLUMNS = CatalogText.entries("columns-of-old-views.txt").stream()
            .map(entry -> List.of(entry.split("\\s+", -1)))
            .collect(Collectors.toMap(List::getFirst, words -> words.subList(1, words.size())));

    private CatalogOfOldViews() {}

    /** Empty for a system table that came later. */
    static Optional<List<String>> columnsOf(String table) {
        return Optional.ofNullable(COLUMNS.get(table));
    }

    static Optional<Namespace.Found> find(String name) {
        String qualified = name.contains(".") ? name : SearchPath.CATALOG + "." + name;
        return Optional.ofNullable(VIEWS.get(qualified))
                .map(query ->
                        new Namespace.View(qualified, query, List.of(), false, Optional.empty(), new BuiltInNames()));
    }
}
