package dev.tideline.sql;

import dev.tideline.columns.Interval;
import dev.tideline.columns.IntervalText;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.parse.CorrectionGrammar;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Tokens;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Parses DELETE, UPDATE, MERGE and TRUNCATE, and the settings of retention and erasure. */
final class CorrectionStatements {
    private static final long LONGEST_RETENTION = 12_000 * Interval.MONTH;

    private CorrectionStatements() {}

    static Statement correct(Tokens tokens) {
        CorrectionGrammar.Parsed parsed = CorrectionGrammar.read(tokens);
        return new Statement.Correct(
                TableNames.of(parsed.correction().target().path()),
                parsed.correction(),
                new Statement.Query(parsed.parts(), tokens.parameters()));
    }

    /** No table inherits, and no foreign key blocks a write, so ONLY and RESTRICT change nothing. */
    static Statement truncate(Tokens tokens) {
        tokens.accept("table");
        List<String> tables = tokens.separated(() -> {
            tokens.accept("only");
            String name = TableNames.of(tokens.dottedName());
            tokens.accept("*");
            return name;
        });
        boolean restarts = tokens.accept("restart");
        if (restarts || tokens.accept("continue")) {
            tokens.expect("identity");
        }
        return new Statement.Truncate(tables, restarts, TableStatements.cascades(tokens));
    }

    static ObjectStatement.Action retention(Map<String, String> values) {
        String column = values.get("retention_column");
        String text = values.get("retention");
        if (column == null || text == null) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER, "Set both: (retention = '90 days', retention_column = name).");
        }
        Interval period = IntervalText.parse(text);
        // A bare number would be seconds, where days were probably meant.
        if (text.chars().noneMatch(Character::isLetter)
                || period.months() < 0
                || period.days() < 0
                || period.micros() < 0
                || period.span() < Interval.MINUTE
                || period.span() > LONGEST_RETENTION) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "retention must name its unit, and be from '1 minute' to '1000 years'.");
        }
        return new ObjectStatement.SetRetention(column, period);
    }

    /** For {@code ALTER SYSTEM SET erase_within} or another period, in seconds. */
    static Statement.AboutUsers setPeriod(String name, Tokens tokens) {
        if (!tokens.accept("to")) {
            tokens.expect("=");
        }
        Optional<Integer> seconds = tokens.accept("default")
                ? Optional.empty()
                : Optional.of(Math.clamp(
                        seconds(OperatorStatements.period(tokens), name.equals("erase_within")), 0, Integer.MAX_VALUE));
        return new Statement.AboutUsers.SetLimit(name, Optional.empty(), seconds);
    }

    /** Months differ, so a deadline takes them at their shortest, and a time for which something is kept at their longest. */
    private static long seconds(Interval period, boolean isDeadline) {
        long years = period.months() / 12;
        long months = period.months() % 12;
        long days = isDeadline ? 365 * years + 30 * months - 2L * Long.signum(months) : 366 * years + 31 * months;
        return Duration.ofDays(days + period.days()).toSeconds() + period.micros() / Interval.SECOND;
    }
}
