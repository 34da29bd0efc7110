package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.sql.Statements;
import java.util.ArrayList;
import java.util.List;

/**
 * One statement out of what a client sent.
 *
 * @param before how many characters of the client's text precede it, or -1 if it is not in the client's words
 */
record Excerpt(String text, int before) {
    static final Excerpt NONE = new Excerpt("", -1);

    /** An excerpt with its tokens, which are kept only until it is parsed. */
    record Lexed(Excerpt source, Statements.Part part) {}

    static Lexed ours(String text) {
        return new Lexed(new Excerpt(text, -1), Statements.Part.of(text));
    }

    static List<Lexed> split(String sent) {
        List<Lexed> excerpts = new ArrayList<>();
        int counted = 0;
        int before = 0;
        for (Statements.Part part : Statements.locate(sent)) {
            before += sent.codePointCount(counted, part.offset());
            counted = part.offset();
            excerpts.add(new Lexed(new Excerpt(part.text(), before), part));
        }
        return excerpts;
    }

    /** As the protocol counts: in characters of all that was sent, from one. Zero means nowhere. */
    int positionOf(SqlException error) {
        int offset = error.position() - 1;
        return before < 0 || offset < 0 || offset > text.length() ? 0 : before + text.codePointCount(0, offset) + 1;
    }
}
