package dev.tideline.server.system;

import dev.tideline.catalog.state.Details.ColumnDefault;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.sql.Planner;
import dev.tideline.sql.bind.Binding;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.upgrade.ViewUpgrade;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;

/** Columns' defaults in today's SQL. One of an earlier dialect is translated once on each node. */
public final class StoredDefaults {
    private static final Map<ColumnDefault, String> TRANSLATED = Collections.synchronizedMap(new WeakHashMap<>());

    private static final class OnlyRoutines implements Namespace {
        @Override
        public Optional<Found> find(String written) {
            return Optional.empty();
        }

        @Override
        public List<Routine> routines(String name) {
            return CatalogRoutines.named(name);
        }
    }

    private StoredDefaults() {}

    public static String text(ColumnDefault saved) {
        if (saved.dialect() > Dialects.ROUNDED_DOUBLES) {
            return saved.text();
        }
        String text = TRANSLATED.get(saved);
        if (text == null) {
            text = translate(saved);
            TRANSLATED.put(saved, text);
        }
        return text;
    }

    /** One that is now refused must fail only where it is used, and not wherever its table is listed. */
    private static String translate(ColumnDefault saved) {
        Planner.Context context =
                new Planner.Context(_ -> Optional.empty(), List.of(), Instant.EPOCH).within(new OnlyRoutines());
        try {
            return ViewUpgrade.ofDefault(
                            NameConstants.BEFORE_DEFAULT + saved.text(), saved.dialect(), context, PatternTrial::fold)
                    .substring(NameConstants.BEFORE_DEFAULT.length());
        } catch (SqlException error) {
            if (!Binding.mayBeOfTypes(error)) {
                throw error;
            }
            return saved.text();
        }
    }
}
