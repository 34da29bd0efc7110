package dev.tideline.bench.demo;

import dev.tideline.bench.check.Digest;
import dev.tideline.bench.demo.Screen.Style;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.util.BitSet;

/** One run of one query, drawn as a timeline while it happens. */
final class RaceLane {
    static final int WIDTH = 36;

    private final String sql;
    private final Digest digest;
    private final BitSet millisWithRows = new BitSet();
    private long startNanos;
    private boolean started;
    private int finalMillis = -1;

    RaceLane(String sql) {
        this.sql = sql;
        this.digest = new Digest(sql);
    }

    void run(StreamingClient client) throws SQLException {
        begin();
        client.run(sql, this::add);
        end();
    }

    Digest digest() {
        return digest;
    }

    synchronized int elapsedMillis() {
        return finalMillis >= 0 ? finalMillis : started ? (int) ((System.nanoTime() - startNanos) / 1_000_000) : 0;
    }

    /** The full width stands for {@code spanMillis}. */
    synchronized String draw(Screen screen, Style style, int spanMillis) {
        if (!started) {
            return "";
        }
        StringBuilder bar = new StringBuilder();
        int cells = Math.min(WIDTH, elapsedMillis() * WIDTH / spanMillis + 1);
        for (int cell = 0; cell < cells; cell++) {
            int next = millisWithRows.nextSetBit(Math.ceilDiv(cell * spanMillis, WIDTH));
            bar.append(next >= 0 && next * WIDTH / spanMillis == cell ? '█' : '·');
        }
        String firstRow = millisWithRows.isEmpty() ? "" : millisWithRows.nextSetBit(0) + " ms";
        return screen.paint(style, ("%-" + (WIDTH + 1) + "s").formatted(bar + (finalMillis < 0 ? "" : "▏")))
                + "%,8d %9s %8s".formatted(digest.rows(), firstRow, finalMillis < 0 ? "" : finalMillis + " ms");
    }

    private synchronized void begin() {
        started = true;
        startNanos = System.nanoTime();
    }

    private synchronized void add(String[] row) {
        digest.add(row);
        millisWithRows.set(elapsedMillis());
    }

    private synchronized void end() {
        finalMillis = elapsedMillis();
    }
}
