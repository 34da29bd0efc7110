package dev.tideline.sql;

import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Tokens;

/** Reads each {@link OperatorTask}, from after its first words. */
final class OperatorStatements {
    private OperatorStatements() {}

    static Statement salvage(Tokens tokens) {
        return new Statement.Operate(
                new OperatorTask.SalvageTable(TableNames.of(tokens.dottedName()), tokens.accept("accept", "loss")));
    }
}
