package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.catalog.state.ViewSource;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.Planner;
import dev.tideline.sql.bind.Binding;
import dev.tideline.sql.upgrade.OldSelects;
import dev.tideline.sql.upgrade.ViewUpgrade;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tells whether a view that b35764360 has read, and so left unmarked, has the meaning of {@link OldSelects}: it has if that fits
 * better what was noted when it was made. In a tie it keeps the meaning that it had in that release.
 */
record OldSelectTrial(StoredView view, CatalogState state) {
    /** Any other error may be for want of a session, and says nothing of the view. */
    private static final Set<SqlState> OF_NAMES =
            Set.of(SqlState.GROUPING_ERROR, SqlState.AMBIGUOUS_COLUMN, SqlState.UNDEFINED_COLUMN);

    private record Fit(long points, Optional<String> error) {}

    ViewUpgrade.Outcome outcome(String query) {
        String old;
        try {
            old = OldSelects.respelled(query, false);
        } catch (SqlException error) {
            return new ViewUpgrade.Lost(messageOf(error));
        }
        if (old.equals(query)) {
            return new ViewUpgrade.Kept(query);
        }
        Fit today = fit(query);
        if (fit(old).points() > today.points()) {
            return new ViewUpgrade.Kept(old);
        }
        return today.error().isPresent() ? new ViewUpgrade.Lost(today.error().get()) : new ViewUpgrade.Kept(query);
    }

    private Fit fit(String query) {
        Planner.ViewDescription found;
        try {
            found = PortableTexts.describe(query, view, state);
        } catch (SqlException error) {
            String message = messageOf(error);
            return OF_NAMES.contains(error.state()) ? new Fit(-1, Optional.of(message)) : new Fit(0, Optional.empty());
        }
        long names = IntStream.range(0, view.columns().size())
                .filter(at -> at < found.columns().size()
                        && found.columns()
                                .get(at)
                                .name()
                                .equals(view.columns().get(at).name()))
                .count();
        long reads = view.sources().stream()
                .filter(source -> isReadAsNoted(source, found.relations().getOrDefault(source.written(), Set.of())))
                .count();
        return new Fit(names + reads, Optional.empty());
    }

    private static boolean isReadAsNoted(ViewSource source, Set<Integer> read) {
        return IntStream.range(0, source.columns().size())
                .allMatch(at -> source.columns().get(at).readAs().isPresent() == read.contains(at));
    }

    /** A cancel or a shortage is passed on. */
    private static String messageOf(SqlException error) {
        if (!Binding.mayBeOfTypes(error)) {
            throw error;
        }
        return String.valueOf(error.getMessage());
    }
}
