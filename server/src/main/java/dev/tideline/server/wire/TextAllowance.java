package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.concurrent.Semaphore;

/** One client's share of the SQL text that a node can afford to be parsing and planning at once. */
final class TextAllowance {
    /** A syntax tree is far larger than its text. These hold for long lists of VALUES, with some room. */
    private static final int BYTES_PER_TOKEN = 200;

    private static final int BYTES_PER_CHARACTER = 10;
    /** Ordinary statements are not counted, so a huge one cannot keep them out. */
    private static final int FREE_CHARACTERS = 1 << 16;

    private final Semaphore shared;
    private int taken;

    TextAllowance(Semaphore shared) {
        this.shared = shared;
    }

    /** One permit for each kilobyte. */
    static Semaphore forHeap(long bytes) {
        return new Semaphore(Math.clamp(bytes >> 10, 0, Integer.MAX_VALUE));
    }

    /** Counts this text in place of the last, and returns it. */
    String take(String text) {
        release();
        int wanted = text.length() <= FREE_CHARACTERS ? 0 : kilobytes(text);
        if (!shared.tryAcquire(wanted)) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "This node has no memory for a statement of %d characters. Split it, or use COPY."
                            .formatted(text.length()));
        }
        taken = wanted;
        return text;
    }

    void release() {
        shared.release(taken);
        taken = 0;
    }

    /** Errs high: every word and every sign counts as a token, even inside a string. */
    private static int kilobytes(String text) {
        long tokens = 0;
        boolean inWord = false;
        for (int i = 0; i < text.length(); i++) {
            boolean wordy = Character.isLetterOrDigit(text.charAt(i));
            tokens += (wordy ? inWord : Character.isWhitespace(text.charAt(i))) ? 0 : 1;
            inWord = wordy;
        }
        return (int) ((tokens * BYTES_PER_TOKEN + (long) text.length() * BYTES_PER_CHARACTER) >> 10);
    }
}
