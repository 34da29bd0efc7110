package dev.tideline.server.system;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.NameConstant;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.catalog.state.UnnamedStars;
import dev.tideline.catalog.state.ViewSource;
import dev.tideline.columns.Column;
import dev.tideline.columns.DateStyle;
import dev.tideline.columns.Heap;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.sql.Planner;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.upgrade.ViewUpgrade;
import dev.tideline.sql.upgrade.ViewUpgrade.Kept;
import dev.tideline.sql.upgrade.ViewUpgrade.Lost;
import dev.tideline.sql.upgrade.ViewUpgrade.Outcome;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stored views in today's SQL. One of an earlier dialect is translated once on each node, and its own text is never changed. */
public final class StoredViews {
    record OldView(StoredView view, Outcome outcome) {}

    private static final Logger LOG = LoggerFactory.getLogger(StoredViews.class);

    /** A view always sees the same columns in what it reads, so an outcome lasts as long as its view. */
    private static final Map<StoredView, Outcome> TRANSLATED = Collections.synchronizedMap(new WeakHashMap<>());

    private StoredViews() {}

    /**
     * Fails with 55000 if the view could not be kept.
     *
     * @param present what the catalog's functions go by, even under AS OF
     */
    public static Namespace.View forPlanner(
            StoredView view,
            ViewSource seenAs,
            Namespace inside,
            Optional<Consumer<List<Table>>> opaque,
            Optional<Namespace.Asker> asker,
            CatalogState state,
            CatalogState present) {
        return switch (translate(view, state)) {
            case Kept kept ->
                new Namespace.View(
                        RelationName.of(seenAs.name()).qualified(),
                        NameConstants.respelled(kept.query(), constantsOf(view, present), present),
                        seenAs.columns().stream()
                                .map(ViewSource.SourceColumn::name)
                                .toList(),
                        view.dialect() <= Dialects.IMITATED_ZONES,
                        view.timeZone().map(Zone::ofSaved),
                        inside,
                        view.columns().stream().map(Column::name).toList(),
                        aggregatesOf(view, state),
                        opaque,
                        asker);
            case Lost lost -> throw new SqlException(SqlState.WRONG_STATE, message(view, lost));
        };
    }

    /** A policy's condition, under a name that no other has. */
    public static Namespace.View ofPolicy(
            StoredView condition, CatalogObject table, Namespace inside, CatalogState state) {
        ViewSource named = new ViewSource("", table.id() + "." + condition.query(), table.id(), List.of());
        return forPlanner(condition, named, inside, Optional.empty(), Optional.empty(), state, state);
    }

    /** Under AS OF, an old view may be from before its constants were tied. */
    private static List<NameConstant> constantsOf(StoredView view, CatalogState present) {
        if (!view.constants().isEmpty()
                || view.dialect() > Dialects.ROUNDED_DOUBLES
                || view.equals(present.views().get(view.name()))) {
            return view.constants();
        }
        return present.views().values().stream()
                .filter(now -> now.id() == view.id() && now.query().equals(view.query()))
                .flatMap(now -> now.constants().stream())
                .toList();
    }

    /** Its text as it was written, after a comment for each name or time in it that does not say what it means. */
    static String definition(StoredView view, Viewer viewer) {
        Directory directory = viewer.directory();
        Set<String> notes = new LinkedHashSet<>();
        if (translate(view, viewer.get()) instanceof Kept(String query)
                && PortableTexts.dependsOnZone(query, view, viewer.get())) {
            notes.add("quoted times are in " + Zone.ofSaved(view.timeZone().orElseThrow()));
        }
        view.timeZone()
                .map(saved -> Zone.ofSaved(saved).style())
                .filter(style -> !style.equals(DateStyle.USUAL) && !style.equals(DateStyle.ONLY_ISO))
                .ifPresent(style -> notes.add("its DateStyle is " + style));
        for (ViewSource source : view.sources()) {
            directory
                    .find(source.id())
                    .filter(found -> found.kind() != CatalogObject.Kind.FUNCTION)
                    .ifPresent(relation -> {
                        String written = RelationName.of(source.written()).key();
                        if (!written.equals(relation.name())) {
                            notes.add("%s is %s"
                                    .formatted(
                                            written,
                                            RelationName.of(relation.name()).qualified()));
                        }
                        Table now = directory.definition(relation);
                        source.columns().stream()
                                .filter(column -> column.readAs().isPresent()
                                        && !now.column(column.ordinal()).name().equals(column.name()))
                                .forEach(column -> notes.add("%s.%s is now named %s"
                                        .formatted(
                                                written,
                                                column.name(),
                                                now.column(column.ordinal()).name())));
                    });
        }
        return notes.stream()
                        .map(note -> "-- " + note.replaceAll("\\R", " ") + "\n")
                        .collect(Collectors.joining())
                + view.query();
    }

    public static void logThoseNotKept(CatalogState state) {
        for (StoredView view : state.views().values()) {
            try {
                if (translate(view, state) instanceof Lost lost) {
                    LOG.warn("{}", message(view, lost));
                }
            } catch (SqlException error) {
                LOG.warn("Could not check the view \"{}\": {}", view.name(), error.getMessage());
            } catch (OutOfMemoryError shortage) {
                Heap.survive(shortage);
            }
        }
    }

    static Stream<OldView> old(CatalogState state) {
        Map<String, Outcome> known = new HashMap<>();
        return state.views().values().stream()
                .filter(view -> view.dialect() != Dialects.CURRENT
                        || !translate(view, state).equals(new Kept(view.query())))
                .map(view -> new OldView(view, withViewsBeneath(view, state, known)));
    }

    /** A view also fails for as long as one that it reads does. */
    private static Outcome withViewsBeneath(StoredView view, CatalogState state, Map<String, Outcome> known) {
        Outcome outcome = known.get(view.name());
        if (outcome == null) {
            outcome = translate(view, state);
            for (String name : view.relations()) {
                StoredView read = state.views().get(name);
                if (outcome instanceof Kept
                        && read != null
                        && view.reads(read)
                        && withViewsBeneath(read, state, known) instanceof Lost) {
                    outcome = new Lost("it reads the view \"%s\", and will work again once that does".formatted(name));
                }
            }
            known.put(view.name(), outcome);
        }
        return outcome;
    }

    static Outcome translate(StoredView stored, CatalogState state) {
        StoredView view = UnnamedStars.marked(stored, state);
        // Functions and policies, whose conditions have no name, came after the last change of meaning.
        if (view.dialect() == Dialects.CURRENT
                && (view.function().isPresent() || view.name().isEmpty())) {
            return new Kept(view.query());
        }
        if (view.dialect() < Dialects.INTEGER_SUMS || view.dialect() > Dialects.UNNAMED_STARS) {
            return new Lost("this build does not know its dialect, " + view.dialect());
        }
        Outcome outcome = TRANSLATED.get(view);
        if (outcome == null) {
            outcome = view.dialect() == Dialects.CURRENT
                    ? new OldSelectTrial(view, state).outcome(view.query())
                    : ViewUpgrade.of(
                            view.query(), view.dialect(), view.columns(), context(view, state), PatternTrial::fold);
            TRANSLATED.put(view, outcome);
        }
        return outcome;
    }

    /** None can be dropped from under the view, so the state that has the view has them as they were. */
    private static Map<String, Defined> aggregatesOf(StoredView view, CatalogState state) {
        return view.aggregates().stream()
                .flatMap(name -> Stream.ofNullable(state.aggregates().get(name)))
                .map(bytes -> SavedAggregate.decode(bytes).function())
                .collect(Collectors.toMap(aggregate -> aggregate.definition().name(), aggregate -> aggregate));
    }

    static Planner.Context context(StoredView view, CatalogState state) {
        Map<String, Defined> aggregates = aggregatesOf(view, state);
        return new Planner.Context(
                typesIn(view, state),
                name -> Optional.ofNullable(aggregates.get(name)),
                List.of(),
                "tideline",
                Instant.EPOCH,
                Instant.EPOCH,
                0,
                Zone.USUAL);
    }

    /** For binding a text only to learn its types. A view that it names is taken for a table. */
    static Namespace typesIn(StoredView view, CatalogState state) {
        Directory directory = state.directory();
        return new ViewNames(
                view,
                directory,
                (relation, source) -> ViewNames.scanned(directory.definition(relation), source),
                function -> StoredFunctions.forPlanner(function, _ -> typesIn(function, state), state, state));
    }

    private static String message(StoredView view, Lost lost) {
        return "The view \"%s\" could not be kept in an upgrade (%s). Its text is in system.views. Run CREATE OR REPLACE VIEW."
                .formatted(view.name(), lost.reason());
    }
}
