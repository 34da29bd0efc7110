package dev.tideline.sql;

import dev.tideline.columns.Interval;
import dev.tideline.columns.IntervalText;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import java.util.Optional;

/** Reads each {@link OperatorTask}, from after its first words. */
final class OperatorStatements {
    private OperatorStatements() {}

    static Statement salvage(Tokens tokens) {
        return new Statement.Operate(
                new OperatorTask.SalvageTable(TableNames.of(tokens.dottedName()), tokens.accept("accept", "loss")));
    }

    static Statement backUp(Tokens tokens) {
        return new Statement.Operate(new OperatorTask.BackUp(locationAfter("to", tokens)));
    }

    static Statement showBackups(Tokens tokens) {
        return new Statement.Operate(new OperatorTask.ShowBackups(locationAfter("in", tokens)));
    }

    static Statement verify(Tokens tokens) {
        return new Statement.Operate(new OperatorTask.VerifyBackup(number(tokens), locationAfter("in", tokens)));
    }

    static Statement restore(Tokens tokens) {
        return new Statement.Operate(new OperatorTask.RestoreBackup(number(tokens), locationAfter("from", tokens)));
    }

    static Statement expire(Tokens tokens) {
        String location = locationAfter("in", tokens);
        if (!tokens.sees("keep") && !tokens.sees("older")) {
            throw tokens.peek().syntaxError();
        }
        int kept = tokens.accept("keep") ? tokens.integer() : 1;
        if (kept < 1) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER, "The latest backup is always kept, so KEEP must be at least 1.");
        }
        Optional<Interval> age = tokens.accept("older", "than") ? Optional.of(period(tokens)) : Optional.empty();
        return new Statement.Operate(new OperatorTask.ExpireBackups(location, kept, age));
    }

    private static Optional<Integer> number(Tokens tokens) {
        return tokens.peek().kind() == Token.Kind.NUMBER ? Optional.of(tokens.integer()) : Optional.empty();
    }

    private static String locationAfter(String word, Tokens tokens) {
        tokens.expect(word);
        return tokens.name();
    }

    static Interval period(Tokens tokens) {
        Interval period = IntervalText.parse(tokens.string());
        if (period.span() < 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "The period must not be negative.");
        }
        return period;
    }
}
