package dev.tideline.server.system;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Constraint;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.catalog.state.ViewSource;
import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.bind.PortableText;
import dev.tideline.sql.bind.SqlFunction;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Spells out what a stored definition took from its session, so that the text which the catalog shows means the same wherever
 * it is run again. Its zone and the functions that it chose are stored beside the text, where no dump would find them.
 */
final class PortableTexts {
    /** Answers whatever the catalog's functions ask, since only the types of their results matter here. */
    private record Relations(Namespace names) implements Namespace {
        @Override
        public Optional<Found> find(String written) {
            return names.find(written);
        }

        @Override
        public Optional<EnumLabels> enumNamed(String name) {
            return names.enumNamed(name);
        }

        @Override
        public List<Routine> routines(String name) {
            return CatalogRoutines.named(name);
        }

        @Override
        public List<SqlFunction> functions(String written) {
            return names.functions(written);
        }

        @Override
        public Map<String, String> facts(String subject) {
            return Map.of();
        }

        @Override
        public boolean hasAny(String user, String written, List<Privilege> privileges) {
            return false;
        }
    }

    /** Most definitions have nothing like a date, and need not be bound. An escape could spell one. */
    private static final Pattern MAY_HAVE_DATE = Pattern.compile(
            "(?i)\\d-|-\\d|\\\\|\\d[./ ]+\\d+[./ ]+\\d|['$\"{]\\s*\\d{6}|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}[./, ]*\\d");

    private static final Planner PLANNER = new Planner(Evaluator::fold);

    private PortableTexts() {}

    /** Takes the text of a view, a function or a policy, in today's SQL. */
    static PortableText ofQuery(String query, StoredView view, CatalogState state) {
        Optional<String> zone = view.timeZone();
        boolean mayHaveTimes =
                MAY_HAVE_DATE.matcher(query).find() || view.sources().stream().anyMatch(ViewSource::mayBeOfFunction);
        return ofQuery(query, view, zone.orElseGet(Zone.USUAL::saved), zone.isPresent() && mayHaveTimes, state);
    }

    static boolean dependsOnZone(String query, StoredView view, CatalogState state) {
        return view.timeZone()
                .filter(_ -> MAY_HAVE_DATE.matcher(query).find())
                .map(saved -> Zone.ofSaved(saved).style())
                .filter(style -> !inQuery(
                                query, view, Zone.ofSetting("1").with(style).saved(), state)
                        .equals(inQuery(query, view, Zone.UTC.with(style).saved(), state)))
                .isPresent();
    }

    private static String inQuery(String query, StoredView view, String zone, CatalogState state) {
        return ofQuery(query, view, zone, true, state).query(_ -> Optional.empty());
    }

    private static PortableText ofQuery(
            String query, StoredView view, String zone, boolean spellsTimes, CatalogState state) {
        Planner.Context stored = StoredViews.context(view, state);
        return PLANNER.portable(
                query,
                view.dialect() <= Dialects.IMITATED_ZONES,
                view.function().map(_ -> StoredFunctions.forPlanner(view, _ -> stored.names(), state, state)),
                Optional.of(Zone.ofSaved(zone)).filter(_ -> spellsTimes),
                name -> state.directory().functions(name).size() > 1,
                context(stored.names(), stored.aggregates(), zone));
    }

    /** Binds a text as CREATE VIEW would, with the names of a stored view. */
    static Planner.ViewDescription describe(String query, StoredView view, CatalogState state) {
        Planner.Context stored = StoredViews.context(view, state);
        return PLANNER.describe(
                new Statement.CreateView(
                        view.name(), false, List.of(), (Statement.Query) Statements.parse(query), query),
                context(stored.names(), stored.aggregates(), view.timeZone().orElseGet(Zone.USUAL::saved)));
    }

    /** For the default of a column or a parameter. */
    static String inDefault(String text, Type type, String zone) {
        return inExpression(
                "SELECT CAST((", text, ") AS " + type.postgres().longName() + ")", _ -> Optional.empty(), zone);
    }

    static String inCheck(Constraint.Check check, Table table) {
        return inExpression(
                "SELECT (",
                check.text(table, QuotingFunctions::name),
                ") FROM "
                        + QuotingFunctions.delimited(
                                RelationName.of(table.name()).name()),
                _ -> Optional.of(Namespace.Scanned.of(table)),
                check.timeZone());
    }

    private static String inExpression(String before, String text, String after, Namespace names, String zone) {
        if (!MAY_HAVE_DATE.matcher(text).find()) {
            return text;
        }
        String query = PLANNER.portable(
                        before + text + after,
                        false,
                        Optional.empty(),
                        Optional.of(Zone.ofSaved(zone)),
                        _ -> false,
                        context(names, _ -> Optional.empty(), zone))
                .query(_ -> Optional.empty());
        return query.substring(before.length(), query.length() - after.length());
    }

    private static Planner.Context context(
            Namespace names, Function<String, Optional<Defined>> aggregates, String zone) {
        return new Planner.Context(
                new Relations(names),
                aggregates,
                List.of(),
                "tideline",
                Instant.EPOCH,
                Instant.EPOCH,
                0,
                Zone.ofSaved(zone));
    }
}
