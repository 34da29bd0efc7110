package dev.tideline.operators.expression;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.TextView;
import dev.tideline.columns.TextWriter;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.function.Implementation.OfTexts;
import dev.tideline.plan.function.TextCall;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A function of the bytes of texts that is NULL if any argument is. */
final class TextRows extends Evaluator {
    /** So many texts are fetched into the cache together, and the query may be stopped between one lot and the next. */
    private static final int ROWS_AT_ONCE = 128;

    /** After a row of this many bytes it may be stopped at once. */
    private static final int LONG_ROW_BYTES = 1 << 10;

    private static final int CACHED_TEXTS = 1 << 10;
    private static final int MOST_EXPECTED_BYTES = 512 << 10;

    private final boolean givesText;
    private final List<Evaluator> arguments;
    private final OfTexts body;

    /** Those of the last batch's results, on average. */
    private int bytesPerRow = 8;

    TextRows(Type type, List<Evaluator> arguments, OfTexts body) {
        this.givesText = type.layout() == Type.Layout.TEXT;
        this.arguments = arguments;
        this.body = body;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        int size = input.size();
        Rows rows = new Rows(evaluateAll(arguments, input), size, givesText ? new long[0] : input.newLongs());
        for (int from = 0; from < size; from += ROWS_AT_ONCE) {
            Cancellation.check();
            rows.apply(from, Math.min(size, from + ROWS_AT_ONCE));
        }
        if (!givesText) {
            return new LongVector(rows.longs, rows.nulls, size);
        }
        bytesPerRow = rows.out.byteLength() / Math.max(1, size) + 1;
        return TextVector.oneForEachRow(rows.out.build(), rows.nulls);
    }

    private final class Rows implements TextCall {
        private final Vector[] vectors;
        private final TextView[] views;
        private final int[][] codes;
        private final int[][] offsets;

        /** The arguments whose texts may differ from row to row. */
        private final int[] varying;

        private long constantBytes;
        private final int size;
        private final long[] longs;
        private final TextWriter out;
        private boolean @Nullable [] nulls;
        private boolean ownsNulls;
        private int row;

        /** Storing it stops the compiler from dropping the loads. */
        @SuppressWarnings("UnusedVariable")
        private int touched;

        Rows(Vector[] vectors, int size, long[] longs) {
            this.vectors = vectors;
            this.size = size;
            this.longs = longs;
            this.views = new TextView[vectors.length];
            Arrays.setAll(views, _ -> new TextView());
            long expected = (long) size * (bytesPerRow + bytesPerRow / 16);
            this.out = givesText
                    ? new TextWriter(size, (int) Math.min(expected, MOST_EXPECTED_BYTES))
                    : new TextWriter(0, 0);
            this.codes = new int[vectors.length][];
            this.offsets = new int[vectors.length][];
            int[] listed = new int[vectors.length];
            int count = 0;
            for (int argument = 0; argument < vectors.length; argument++) {
                nulls = Masks.either(nulls, vectors[argument].nulls(), size);
                if (vectors[argument] instanceof TextVector text
                        && text.dictionary().size() == 1) {
                    views[argument].moveTo(text.dictionary(), 0);
                    constantBytes += views[argument].byteLength();
                } else if (vectors[argument] instanceof TextVector text) {
                    listed[count++] = argument;
                    views[argument].moveTo(text.dictionary().bytes());
                    codes[argument] = text.codes();
                    offsets[argument] = text.dictionary().offsets();
                    if (text.dictionary().isAscii(size)) {
                        views[argument].expectAscii();
                    }
                }
            }
            this.varying = Arrays.copyOf(listed, count);
        }

        void apply(int from, int to) {
            // Texts that lie in order are fetched ahead by the processor itself.
            if (vectors[0] instanceof TextVector text
                    && text.dictionary().size() > CACHED_TEXTS
                    && text.codes()[to - 1] - text.codes()[from] != to - 1 - from) {
                touched += text.dictionary().touch(text.codes(), from, to);
            }
            for (row = from; row < to; row++) {
                if (!Masks.isSet(nulls, row)) {
                    long bytes = constantBytes + moveViews();
                    body.apply(this);
                    if (bytes + out.rowLength() > LONG_ROW_BYTES) {
                        Cancellation.check();
                        BatchTooLargeException.check(out.byteLength(), size);
                    }
                } else if (!givesText) {
                    longs[row] = 0;
                }
                if (givesText) {
                    out.endRow();
                }
            }
            BatchTooLargeException.check(out.byteLength(), size);
        }

        private long moveViews() {
            long bytes = 0;
            for (int argument : varying) {
                int code = codes[argument][row];
                int start = offsets[argument][code];
                int end = offsets[argument][code + 1];
                views[argument].moveTo(start, end);
                bytes += end - start;
            }
            return bytes;
        }

        @Override
        public TextView text(int argument) {
            return views[argument];
        }

        @Override
        public long integer(int argument) {
            return ((LongVector) vectors[argument]).values()[row];
        }

        @Override
        public TextWriter out() {
            return out;
        }

        @Override
        public void give(long value) {
            longs[row] = value;
        }

        @Override
        public void giveNull() {
            boolean[] own = nulls == null ? new boolean[size] : ownsNulls ? nulls : Arrays.copyOf(nulls, size);
            own[row] = true;
            nulls = own;
            ownsNulls = true;
        }
    }
}
