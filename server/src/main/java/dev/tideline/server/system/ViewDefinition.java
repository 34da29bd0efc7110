package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.catalog.state.ViewSource;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.RelationName;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.bind.Binding;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.bind.PortableText;
import dev.tideline.sql.bind.SourceToday;
import dev.tideline.sql.upgrade.ViewUpgrade;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The text of a view, a function or a policy as the catalog gives it, which means for its reader, now, what the definition means.
 * pg_dump relies on that. It is the text as it was written, but for what {@link PortableText} finds that it must change.
 */
record ViewDefinition(StoredView view, Viewer viewer) {
    /** All that a text depends on, beside its definition. */
    private record Surroundings(Map<String, SourceToday> relations, List<List<String>> overloads) {}

    private record Spelled(Surroundings surroundings, String text) {}

    /** A query of the catalog lists every view's text, and pg_dump sends one for each view. */
    private static final Map<StoredView, Spelled> LATEST = Collections.synchronizedMap(new WeakHashMap<>());

    /** One that an upgrade could not keep is not translated. pg_dump cuts off the last character, whatever it is. */
    String text() {
        String query = switch (StoredViews.translate(view, viewer.get())) {
            case ViewUpgrade.Kept kept -> spelled(kept.query());
            case ViewUpgrade.Lost _ -> untranslated();
        };
        return query + (query.contains("--") ? "\n;" : ";");
    }

    /** A policy's. One that cannot be bound admits no row, and its text might if it were run again. */
    String condition() {
        CatalogState state = viewer.get();
        if (!state.directory().hasAllThatIsRead(view)
                || !state.aggregates().keySet().containsAll(view.aggregates())) {
            return "false";
        }
        String condition = remembered(() -> PortableTexts.ofQuery(view.query(), view, state)
                .condition(this::today)
                .orElse("false"));
        return withConstantsOfToday(NameConstants.BEFORE_DEFAULT + condition)
                .substring(NameConstants.BEFORE_DEFAULT.length());
    }

    /** It may no longer parse. */
    private String untranslated() {
        try {
            return spelled(view.query());
        } catch (SqlException error) {
            if (!Binding.mayBeOfTypes(error)) {
                throw error;
            }
            return view.query();
        }
    }

    private String spelled(String query) {
        return withConstantsOfToday(remembered(() -> query(PortableTexts.ofQuery(query, view, viewer.get()))));
    }

    /** A dump has no list of a view's columns. Other names for the outputs themselves could change what an ORDER BY means. */
    private String query(PortableText text) {
        String query = text.query(this::today);
        List<String> names = view.columns().stream().map(Column::name).toList();
        if (view.function().isPresent() || text.outputs().equals(Optional.of(names))) {
            return query;
        }
        String list = names.stream().map(QuotingFunctions::name).collect(Collectors.joining(", "));
        return "SELECT %s FROM (\n%s\n) AS outputs (%s)".formatted(list, query, list);
    }

    private String withConstantsOfToday(String query) {
        return NameConstants.respelled(query, view.constants(), viewer.get());
    }

    private String remembered(Supplier<String> spelling) {
        Surroundings now = surroundings();
        Spelled latest = LATEST.get(view);
        if (latest == null || !latest.surroundings().equals(now)) {
            latest = new Spelled(now, spelling.get());
            LATEST.put(view, latest);
        }
        return latest.text();
    }

    private Surroundings surroundings() {
        Directory directory = viewer.get().directory();
        Map<String, SourceToday> relations = new HashMap<>();
        List<List<String>> overloads = new ArrayList<>();
        for (ViewSource source : view.sources()) {
            if (source.mayBeOfFunction()) {
                directory
                        .function(source.id())
                        .ifPresent(
                                function -> overloads.add(directory.functions(StoredFunctions.nameOf(function)).stream()
                                        .map(StoredView::name)
                                        .toList()));
            }
        }
        Stream.concat(view.sources().stream().map(ViewSource::written), view.relations().stream())
                .forEach(written -> today(written).ifPresent(source -> relations.put(written, source)));
        return new Surroundings(relations, overloads);
    }

    /** Empty for a view of the system's, which has PostgreSQL's columns for good. */
    private Optional<SourceToday> today(String written) {
        if (!(StoredViews.typesIn(view, viewer.get()).find(written).orElse(null) instanceof Namespace.Scanned then)) {
            return Optional.empty();
        }
        Namespace.Scanned now = Namespace.Scanned.of(then.table());
        RelationName name = RelationName.of(now.name());
        Optional<ViewSource> noted = view.sources().stream()
                .filter(source -> source.written().equals(written) && source.id() != ViewSource.BUILT_IN)
                .findFirst();
        return Optional.of(new SourceToday(
                RelationName.of(then.name()),
                name,
                written.contains(".")
                        ? written.equals(name.qualified())
                        : viewer.resolve(written).equals(Optional.of(name)),
                then.columns(),
                IntStream.range(0, then.columns().size())
                        .filter(place -> noted.map(source ->
                                        source.columns().get(place).readAs().isPresent())
                                .orElse(true))
                        .boxed()
                        .collect(Collectors.toSet()),
                now.columns(),
                now.ordinals().stream().map(then.ordinals()::indexOf).toList()));
    }
}
