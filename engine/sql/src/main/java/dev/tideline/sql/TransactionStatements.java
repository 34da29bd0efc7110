package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.sql.Statement.SetSetting;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** BEGIN, COMMIT, ROLLBACK, savepoints, and the statements that set a transaction's modes. */
final class TransactionStatements {
    private static final List<String> LEVELS =
            List.of("read committed", "read uncommitted", "repeatable read", "serializable");

    private TransactionStatements() {}

    /** Empty, with no token taken, if the statement is of another kind. */
    static Optional<Statement> read(Tokens tokens) {
        if (tokens.accept("begin")) {
            skipNoiseWord(tokens);
            return Optional.of(new Statement.Begin("BEGIN", optionalModes(tokens)));
        }
        if (tokens.accept("start", "transaction")) {
            return Optional.of(new Statement.Begin("START TRANSACTION", optionalModes(tokens)));
        }
        tokens.refuse("%s", "commit prepared", "rollback prepared");
        if (tokens.accept("commit") || tokens.accept("end")) {
            skipNoiseWord(tokens);
            return Optional.of(new Statement.Commit(chains(tokens)));
        }
        if (tokens.accept("rollback") || tokens.accept("abort")) {
            skipNoiseWord(tokens);
            return Optional.of(
                    tokens.accept("to")
                            ? new Statement.RollbackTo(savepoint(tokens))
                            : new Statement.Rollback(chains(tokens)));
        }
        if (tokens.accept("savepoint")) {
            return Optional.of(new Statement.Savepoint(tokens.name()));
        }
        if (tokens.accept("release")) {
            return Optional.of(new Statement.Release(savepoint(tokens)));
        }
        if (tokens.accept("set", "session", "characteristics", "as", "transaction")) {
            return Optional.of(new Statement.SetModes(modes(tokens, "default_transaction_")));
        }
        if (tokens.accept("set", "transaction")
                || tokens.accept("set", "local", "transaction")
                || tokens.accept("set", "session", "transaction")) {
            if (tokens.sees("snapshot")) {
                throw SqlException.notSupported("SET TRANSACTION SNAPSHOT");
            }
            return Optional.of(new Statement.SetModes(modes(tokens, "transaction_")));
        }
        return Optional.empty();
    }

    private static void skipNoiseWord(Tokens tokens) {
        if (!tokens.accept("work")) {
            tokens.accept("transaction");
        }
    }

    private static boolean chains(Tokens tokens) {
        return !tokens.accept("and", "no", "chain") && tokens.accept("and", "chain");
    }

    private static String savepoint(Tokens tokens) {
        if (tokens.peek(1).kind() != Token.Kind.END) {
            tokens.expect("savepoint");
        }
        return tokens.name();
    }

    private static List<SetSetting> optionalModes(Tokens tokens) {
        return tokens.atEnd() ? List.of() : modes(tokens, "transaction_");
    }

    private static List<SetSetting> modes(Tokens tokens, String prefix) {
        List<SetSetting> modes = new ArrayList<>();
        do {
            modes.add(mode(tokens, prefix));
        } while (tokens.accept(",") || !tokens.atEnd());
        return List.copyOf(modes);
    }

    private static SetSetting mode(Tokens tokens, String prefix) {
        if (tokens.accept("read", "only")) {
            return new SetSetting(prefix + "read_only", "on");
        }
        if (tokens.accept("read", "write")) {
            return new SetSetting(prefix + "read_only", "off");
        }
        if (tokens.accept("deferrable")) {
            return new SetSetting(prefix + "deferrable", "on");
        }
        if (tokens.accept("not", "deferrable")) {
            return new SetSetting(prefix + "deferrable", "off");
        }
        tokens.expect("isolation", "level");
        for (String level : LEVELS) {
            if (tokens.accept(level.split(" "))) {
                return new SetSetting(prefix + "isolation", level);
            }
        }
        throw tokens.peek().syntaxError();
    }
}
