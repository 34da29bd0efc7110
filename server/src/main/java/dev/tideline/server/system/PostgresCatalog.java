package dev.tideline.server.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.Namespace;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** {@code information_schema} and the part of {@code pg_catalog} that tools read: views, in {@code catalog.sql}, of the {@link ObjectTables}. */
public final class PostgresCatalog {

    private static final Map<String, String> VIEWS = readViews();

    private PostgresCatalog() {}

    /** As in PostgreSQL, {@code pg_catalog} may be left out. */
    static Optional<Namespace.View> view(String name) {
        String qualified = name.startsWith("pg_") && !name.contains(".") ? "pg_catalog." + name : name;
        return Optional.ofNullable(VIEWS.get(qualified))
                .map(query ->
                        new Namespace.View(qualified, query, List.of(), false, Optional.empty(), new BuiltInNames()));
    }

    private static Map<String, String> readViews() {
        try (InputStream in = PostgresCatalog.class.getResourceAsStream("catalog.sql")) {
            return Statements.split(new String(in.readAllBytes(), UTF_8)).stream()
                    .map(statement -> statement.split("\\s+", 5))
                    .collect(Collectors.toMap(words -> words[2], words -> words[4]));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
