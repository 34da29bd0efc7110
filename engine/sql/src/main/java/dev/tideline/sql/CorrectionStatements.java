package dev.tideline.sql;

import dev.tideline.sql.parse.CorrectionGrammar;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Tokens;
import java.util.List;

/** Parses DELETE, UPDATE, MERGE and TRUNCATE. */
final class CorrectionStatements {
    private CorrectionStatements() {}

    static Statement correct(Tokens tokens) {
        CorrectionGrammar.Parsed parsed = CorrectionGrammar.read(tokens);
        return new Statement.Correct(
                TableNames.of(parsed.correction().target().path()),
                parsed.correction(),
                new Statement.Query(parsed.parts(), tokens.parameters()));
    }

    /** No table inherits, has a sequence or is referred to, so the options change nothing. */
    static Statement truncate(Tokens tokens) {
        tokens.accept("table");
        List<String> tables = tokens.separated(() -> {
            tokens.accept("only");
            String name = TableNames.of(tokens.dottedName());
            tokens.accept("*");
            return name;
        });
        if (tokens.accept("restart") || tokens.accept("continue")) {
            tokens.expect("identity");
        }
        if (!tokens.accept("cascade")) {
            tokens.accept("restrict");
        }
        return new Statement.Truncate(tables);
    }
}
