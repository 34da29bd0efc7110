package dev.tideline.bench.demo;

import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A subscription on one node, while readings are committed through another. */
public record Overheating(String writerUrl, String readerUrl, Screen screen) {
    private static final String SUBSCRIPTION =
            "SUBSCRIBE SELECT trailer FROM reefers GROUP BY trailer HAVING max(celsius) > 8";
    private static final int LIMIT = 8;

    private record Reading(int trailer, int celsius) {}

    /** Returns whether each trailer that overheated was reported, once, and no other. */
    public boolean show() throws SQLException {
        screen.heading("A query can go on past its snapshot");
        screen.line("  " + screen.paint(Screen.Style.CYAN, SUBSCRIPTION));
        try (StreamingClient writer = new StreamingClient(writerUrl);
                StreamingClient reader = new StreamingClient(readerUrl)) {
            writer.run("CREATE TABLE reefers (trailer int, celsius int)");
            try {
                reader.run("SET statement_timeout = '30s'; BEGIN; DECLARE hot CURSOR FOR " + SUBSCRIPTION);
                return follow(writer, reader);
            } finally {
                writer.run("DROP TABLE reefers");
            }
        }
    }

    private boolean follow(StreamingClient writer, StreamingClient reader) throws SQLException {
        Set<String> expected = new LinkedHashSet<>();
        List<String> reported = new ArrayList<>();
        for (Reading reading :
                List.of(new Reading(17, 4), new Reading(17, 11), new Reading(17, 14), new Reading(52, 9))) {
            long start = System.nanoTime();
            writer.run("INSERT INTO reefers VALUES (%d, %d)".formatted(reading.trailer, reading.celsius));
            String news = "";
            if (reading.celsius > LIMIT && expected.add(Integer.toString(reading.trailer))) {
                reader.run("FETCH ALL FROM hot", row -> reported.add(row[0]));
                news = "  the subscriber gets %s, %d ms after the INSERT was sent"
                        .formatted(reported.getLast(), (System.nanoTime() - start) / 1_000_000);
            }
            screen.line("  trailer %d reads %2d C".formatted(reading.trailer, reading.celsius)
                    + screen.paint(Screen.Style.GREEN, news));
            screen.linger(Duration.ofMillis(700));
        }
        boolean isRight = reported.equals(List.copyOf(expected));
        if (!isRight) {
            screen.line(screen.paint(Screen.Style.RED, "WRONG ANSWER: " + reported));
        }
        return isRight;
    }
}
