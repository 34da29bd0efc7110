package dev.tideline.server.session;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.Statements;
import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.syntax.Token;
import java.util.List;
import java.util.Set;

/**
 * What a client sent outside a block, and a failure kept from claiming the load id. The id must wait for it all the
 * same. It may have been stopped while it was parsed, so it is known by its first words alone.
 */
public final class UnrunWrites {
    private static final Set<String> DEFINITIONS = Set.of("create", "drop", "alter", "grant", "revoke");

    private final LoadId id;
    private final SqlState why;

    /** Of the transaction's first write, or zero until one is seen. */
    private long firstWording;

    private boolean hasBegun;
    private boolean mayHaveOwnId;

    UnrunWrites(LoadId id, SqlState why, long firstWording) {
        this.id = id;
        this.why = why;
        this.firstWording = firstWording;
    }

    public void add(String statements) {
        if (!id.wouldWaitAfter(why)) {
            return;
        }
        if (statements.length() > WriteDigest.LONGEST_LEXED) {
            addUnread();
            return;
        }
        try {
            Cancellation.call(() -> {}, () -> {
                Statements.locate(statements).forEach(part -> addStatement(part.text()));
                return null;
            });
        } catch (SqlException _) {
            // Text that cannot be lexed can never be repeated with success.
        }
    }

    /** For text that is too long to look at now, or for which there was no room. */
    public void addUnread() {
        if (id.wouldWaitAfter(why)) {
            id.awaitUnknown();
        }
    }

    /** The statements set an id themselves, so the session's may or may not be meant for them. */
    UnrunWrites withOwnId() {
        mayHaveOwnId = true;
        return this;
    }

    private void addStatement(String text) {
        List<Token> tokens = Lexer.tokens(text);
        Token verb = tokens.getFirst();
        hasBegun |= verb.is("begin") || verb.is("start");
        mayHaveOwnId |= (verb.is("set") || verb.is("reset"))
                && tokens.stream().anyMatch(token -> token.text().endsWith("load_id"));
        boolean addsRows = verb.is("insert")
                || verb.is("copy") && has(tokens, "stdin")
                || verb.is("create") && has(tokens, "table") && has(tokens, "as");
        if (addsRows || DEFINITIONS.stream().anyMatch(verb::is)) {
            firstWording = firstWording == 0 ? WriteDigest.wording(text) : firstWording;
            if ((addsRows || hasBegun) && mayHaveOwnId) {
                addUnread();
            } else if (addsRows || hasBegun) {
                id.failedEarly(firstWording, 0, false, why);
            }
        }
    }

    private static boolean has(List<Token> tokens, String keyword) {
        return tokens.stream().anyMatch(token -> token.is(keyword));
    }
}
