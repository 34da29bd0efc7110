package dev.tideline.server.session;

import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.Optional;

/** One SET of tideline.load_id. It is good for one try, which is a transaction that wrote to a lasting table or failed. */
final class LoadId {
    private final String text;
    private LoadIdStage stage = LoadIdStage.UNTRIED;

    /** @param text empty for no id */
    LoadId(String text) {
        this.text = text;
    }

    String text() {
        return stage == LoadIdStage.TAKEN ? "" : text;
    }

    Optional<String> taken() {
        return Optional.of(text).filter(_ -> stage == LoadIdStage.TAKEN);
    }

    void markTaken() {
        stage = LoadIdStage.TAKEN;
    }

    LoadIdStage stage() {
        return stage;
    }

    /** Takes what has become of it in another node's session. */
    void adopt(LoadIdStage later) {
        if (isSet()) {
            stage = later;
        }
    }

    boolean isSet() {
        return !text().isEmpty();
    }

    void requireUnblocked() {
        if (stage == LoadIdStage.BLOCKED) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    ("The load id \"%s\" has had its one try on this connection, so nothing was changed."
                                    + " SET tideline.load_id again to repeat that load, or RESET it for other work.")
                            .formatted(text));
        }
    }

    SqlException lacksWrite() {
        return new SqlException(
                SqlState.WRONG_STATE,
                ("The load id \"%s\" is set, so a transaction that does more than read or CREATE must also write to a"
                                + " lasting table. Nothing was changed. Put this in one block with the load, or RESET tideline.load_id.")
                        .formatted(text));
    }

    /** A refusal does not end the try, since a lone statement runs again after a conflict. */
    void hear(Outcome outcome) {
        if (outcome instanceof Outcome.Saved saved) {
            stage = saved.repeat() ? LoadIdStage.BLOCKED : LoadIdStage.TAKEN;
        }
    }

    void endTry() {
        if (isSet()) {
            stage = LoadIdStage.BLOCKED;
        }
    }

    /** After 40003, a client may send its whole script again with no SET, and so the part that took the id. */
    void noteDoubt() {
        if (stage == LoadIdStage.TAKEN) {
            stage = LoadIdStage.BLOCKED;
        }
    }
}
