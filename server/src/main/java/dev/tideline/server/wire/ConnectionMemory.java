package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.access.FairShares;
import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.syntax.Token;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * What one client makes its gateway hold, besides running queries: the message that is arriving, syntax trees, prepared
 * statements, portals and cursors. A little is free, so that ordinary statements get in whatever other connections
 * hold. The rest comes out of its user's share.
 */
public final class ConnectionMemory implements AutoCloseable {
    interface Holder {
        /** Whether a session has only one of its kind, which its next statement replaces. */
        boolean isPassing();
    }

    /** If all of a node's sessions use theirs, that takes at most an eighth of its heap. */
    private static final long FREE_BYTES =
            Math.min(256 << 10, Runtime.getRuntime().maxMemory() / 8 / SqlListener.MAX_SESSIONS);

    /** So much of each passing thing is free besides. Otherwise a session over its share could not even ask to let go. */
    private static final long FREE_PASSING_BYTES = 4 << 10;

    /** A syntax tree is far larger than its text. These hold for long lists of VALUES, with some room. */
    private static final int BYTES_PER_TOKEN = 200;

    private static final int BYTES_PER_CHARACTER = 6;

    /** A shorter one is not worth reading twice. */
    private static final int LONGEST_GUESSED_TEXT = 16 << 10;

    private final FairShares shares;
    private final long user;
    private final Map<Object, Long> charges = new HashMap<>();
    private long heldBytes;

    public ConnectionMemory(FairShares shares, long user) {
        this.shares = shares;
        this.user = user;
    }

    static SqlException exhausted() {
        return new SqlException(
                SqlState.RESOURCE_LIMIT,
                "Your statements need more memory than this node can give one user. "
                        + "Close some statements or cursors, split this one, or use COPY.");
    }

    /** Sets what something costs, in place of what it cost before. */
    public void charge(Object holder, long bytes) {
        if (!tryCharge(holder, bytes)) {
            throw exhausted();
        }
    }

    void chargeMore(Object holder, long bytes) {
        charge(holder, charges.getOrDefault(holder, 0L) + bytes);
    }

    boolean tryCharge(Object holder, long bytes) {
        if (!tryHold(heldBytes + counted(holder, bytes) - counted(holder, charges.getOrDefault(holder, 0L)))) {
            return false;
        }
        charges.put(holder, bytes);
        return true;
    }

    void release(Object holder) {
        if (charges.remove(holder) instanceof Long bytes) {
            tryHold(heldBytes - counted(holder, bytes));
        }
    }

    void releaseIf(Predicate<Object> isOver) {
        charges.keySet().stream().filter(isOver).toList().forEach(this::release);
    }

    @Override
    public void close() {
        releaseIf(_ -> true);
    }

    /** What parsing the text will take. */
    public static long parsedBytes(String text) {
        long tokens = text.length() > LONGEST_GUESSED_TEXT ? countedTokens(text) : mostTokens(text);
        return tokens * BYTES_PER_TOKEN + (long) text.length() * BYTES_PER_CHARACTER;
    }

    /** A string is one token, unless it may be the body of a function, which is parsed in its turn. */
    private static long countedTokens(String text) {
        var count = new Consumer<Token>() {
            long tokens;
            boolean mayBeInFunction;

            @Override
            public void accept(Token token) {
                mayBeInFunction |= token.is("function");
                tokens += 1 + (mayBeInFunction && token.kind() == Token.Kind.STRING ? mostTokens(token.text()) : 0);
            }
        };
        try {
            Lexer.forEachToken(text, count);
            return count.tokens;
        } catch (SqlException _) {
            return mostTokens(text);
        }
    }

    /** It errs high: every word and every sign counts, even inside a string. */
    private static long mostTokens(String text) {
        long tokens = 0;
        boolean inWord = false;
        for (int i = 0; i < text.length(); i++) {
            boolean wordy = Character.isLetterOrDigit(text.charAt(i));
            tokens += (wordy ? inWord : Character.isWhitespace(text.charAt(i))) ? 0 : 1;
            inWord = wordy;
        }
        return tokens;
    }

    private static long counted(Object holder, long bytes) {
        return holder instanceof Holder known && known.isPassing() ? Math.max(0, bytes - FREE_PASSING_BYTES) : bytes;
    }

    private static long beyondFree(long bytes) {
        return Math.max(0, bytes - FREE_BYTES);
    }

    private boolean tryHold(long bytes) {
        long more = beyondFree(bytes) - beyondFree(heldBytes);
        if (more < 0) {
            shares.giveBack(user, -more);
        } else if (more > 0 && !shares.tryTake(user, more)) {
            return false;
        }
        heldBytes = bytes;
        return true;
    }
}
