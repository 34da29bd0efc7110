package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.List;

/** What became of a command. */
public sealed interface Outcome {
    /**
     * Committed, and part of every later read.
     *
     * @param id the new table, upload or member, if the command made one
     * @param repeat it had been done before, so nothing was added
     */
    record Saved(long version, long id, boolean repeat) implements Outcome {}

    /** Of the commands of a {@link Command.Together}, in their order. */
    @Since(6)
    record Each(List<Outcome> outcomes) implements Outcome {}

    /** The catalog judged it, and changed nothing. */
    record Refused(SqlState state, String message) implements Outcome {}

    /** It never reached the log whole, and never will. */
    record NotSaved(String message) implements Outcome {}

    /** It may have been committed, or may yet be. */
    record Unknown(String message) implements Outcome {}

    default boolean hasRefusal() {
        return this instanceof Refused
                || this instanceof Each each && each.outcomes().stream().anyMatch(Outcome::hasRefusal);
    }

    /** This if it is saved; otherwise throws the error for the client. */
    default Saved orThrow() {
        return switch (this) {
            case Saved saved -> saved;
            case Each _ -> throw new IllegalStateException("Each command has an outcome of its own");
            case Refused(SqlState state, String message) -> throw new SqlException(state, message);
            case NotSaved(String message) -> throw new SqlException(SqlState.UNREACHABLE, message);
            case Unknown(String message) -> throw new SqlException(SqlState.OUTCOME_UNKNOWN, message);
        };
    }
}
