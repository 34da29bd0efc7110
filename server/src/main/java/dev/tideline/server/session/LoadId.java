package dev.tideline.server.session;

import dev.tideline.catalog.state.Load;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.server.session.LoadIdState.Stage;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/**
 * One SET of tideline.load_id, and what has been tried under it. A try is a transaction that had an error or wrote rows.
 * Only the first is surely the one that the client meant: after it, a pool may have lent the connection to another.
 */
final class LoadId {
    private final String text;
    private Stage stage = Stage.UNTRIED;

    /** The rows of the first try, if it got 40003. */
    private Map<String, RowChecksum> inDoubt = Map.of();

    private long origin = ThreadLocalRandom.current().nextLong();

    /** @param text empty for no id */
    LoadId(String text) {
        this.text = text;
    }

    String text() {
        return stage == Stage.CLEARED ? "" : text;
    }

    LoadIdState state() {
        return new LoadIdState(text, stage, inDoubt);
    }

    void adopt(LoadIdState state) {
        stage = state.stage();
        inDoubt = state.inDoubt();
    }

    boolean isSet() {
        return !text().isEmpty();
    }

    void requireUnspent() {
        if (stage == Stage.SPENT) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    ("The load id \"%s\" is saved, after a retry or a repeat, and covers only that transaction."
                                    + " SET or RESET tideline.load_id before writing more rows.")
                            .formatted(text));
        }
    }

    /** What follows a commit in doubt may be its repeat, and so gets another {@link Load#origin}. */
    Outcome commit(long user, Map<String, RowChecksum> rows, Load.Removals removals, Function<Load, Outcome> catalog) {
        Load load = new Load(text(), user, rows, origin, removals);
        origin = ThreadLocalRandom.current().nextLong();
        Outcome outcome = catalog.apply(load);
        if (!(outcome instanceof Outcome.Unknown)) {
            origin = load.origin();
        }
        return outcome;
    }

    /** Takes the catalog's answer to a commit of these rows under this id, and gives the client's. */
    Outcome answer(Map<String, RowChecksum> rows, Outcome outcome) {
        boolean isFirstTry = stage == Stage.UNTRIED;
        if (outcome instanceof Outcome.Saved saved) {
            if (saved.repeat() && !isFirstTry && !rows.equals(inDoubt)) {
                return new Outcome.Refused(
                        SqlState.UNIQUE_VIOLATION,
                        ("The load id \"%s\" is already saved, with the same rows, but this is not the first try since"
                                        + " it was SET. This transaction changed nothing. New rows need another id.")
                                .formatted(text));
            }
            stage = isFirstTry && !saved.repeat() ? Stage.CLEARED : Stage.SPENT;
        } else if (outcome instanceof Outcome.Unknown && isFirstTry) {
            inDoubt = rows;
        }
        return outcome;
    }

    /** Unless it has committed rows, it has failed. */
    void endTry() {
        if (stage == Stage.UNTRIED) {
            stage = Stage.FAILED;
        }
    }
}
