package dev.tideline.server.session;

import dev.tideline.columns.Cancellation;
import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.syntax.Token;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.pcollections.HashTreePSet;
import org.pcollections.PSet;

/**
 * A digest of the writes that a client has sent in one transaction, by which a repeat of them is known.
 *
 * @param firstWording of the first statement, without its values
 * @param first of the first statement alone
 * @param awaitsData the last is a COPY whose data has not ended, and so is not in the digest
 * @param tables to which they add rows
 */
record WriteDigest(long firstWording, long first, long all, long statements, boolean awaitsData, PSet<String> tables) {
    static final WriteDigest NONE = new WriteDigest(0, 0, 0, 0, false, HashTreePSet.empty());

    /** Tokens take many times the room of their text. */
    static final int LONGEST_LEXED = 1 << 18;

    /** Comments, spaces and the case of keywords do not count: a driver may add a new tracing comment to a repeat. */
    static long wording(String text) {
        if (text.length() > LONGEST_LEXED) {
            return hash(text);
        }
        var words = new StringBuilder();
        // A statement that has been cancelled must still be known again.
        for (Token token : Cancellation.call(() -> {}, () -> Lexer.tokens(text))) {
            if (!token.is(";")) {
                words.append((char) token.kind().ordinal()).append(token.text()).append('\0');
            }
        }
        return hash(words.toString());
    }

    WriteDigest plus(Request request) {
        long wording = wording(request.text());
        long next = hash(all + " " + request.parameters() + wording);
        PSet<String> more = request.target().map(tables::plus).orElse(tables);
        return statements == 0
                ? new WriteDigest(wording, next, next, 1, request.copiesIn(), more)
                : new WriteDigest(firstWording, first, next, statements + 1, request.copiesIn(), more);
    }

    WriteDigest plusData(long checksum) {
        return new WriteDigest(firstWording, first, hash(all + " " + checksum), statements, false, tables);
    }

    private static long hash(String text) {
        UUID digest = UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
        return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
    }
}
