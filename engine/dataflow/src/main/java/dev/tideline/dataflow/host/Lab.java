package dev.tideline.dataflow.host;

import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.QueryId;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/** For trials only: values that take turns by the clock, and a log of messages. */
public final class Lab {
    private static final String FILE = System.getProperty("tideline.lab");
    private static volatile Map<String, long[]> knobs = Map.of();
    private static final ConcurrentLinkedQueue<String> LINES = new ConcurrentLinkedQueue<>();
    private static final Map<String, long[]> COUNTS = new ConcurrentHashMap<>();

    static {
        if (FILE != null) {
            Thread.ofPlatform().daemon().name("lab").start(() -> {
                while (true) {
                    try {
                        Thread.sleep(2000);
                        Map<String, long[]> read = new HashMap<>();
                        for (String word : Files.readString(Path.of(FILE + ".values")).strip().split("\\s+")) {
                            String[] pair = word.split("=");
                            read.put(pair[0], Arrays.stream(pair[1].split(",")).mapToLong(Long::parseLong).toArray());
                        }
                        knobs = read;
                        try (Writer out = new BufferedWriter(new FileWriter(FILE + ".trace", true))) {
                            for (String line; (line = LINES.poll()) != null; ) {
                                out.write(line);
                                out.write('\n');
                            }
                            StringBuilder sum = new StringBuilder("C " + System.currentTimeMillis());
                            for (String key : List.copyOf(COUNTS.keySet())) {
                                long[] count = COUNTS.remove(key);
                                sum.append(' ').append(key).append('=').append(count[0]).append(',').append(count[1]).append(',').append(count[2] / 1000);
                            }
                            out.write(sum + "\n");
                        }
                    } catch (Exception _) {
                    }
                }
            });
        }
    }

    public static long knob(String name, long otherwise) {
        long[] values = knobs.get(name);
        return values == null ? otherwise : values[(int) (System.currentTimeMillis() / 1000 / knobs.get("period")[0] % values.length)];
    }

    public static boolean sampled(QueryId query) {
        return (query.gateway() + query.number()) % knob("sample", 1 << 30) == 0;
    }

    public static void message(char way, int peer, Message message, int bytes, long nanos) {
        if (FILE == null) {
            return;
        }
        String type = message.getClass().getSimpleName();
        if (way == 'R') {
            long[] count = COUNTS.computeIfAbsent(type, _ -> new long[3]);
            count[0]++;
            count[1] += bytes;
            count[2] += nanos;
        }
        JobId job = switch (message) {
            case Message.ToJob m -> m.job();
            case Message.ToRelay m -> m.job();
            case Message.ToCoordinator m -> m.job();
            default -> null;
        };
        if (job != null && sampled(job.query())) {
            long flag = switch (message) {
                case Message.Assign m -> m.apart() ? -m.splits().length : m.splits().length;
                case Message.Delivered m -> m.piece().splits().length;
                case Message.Relayed m -> m.done() ? 1 : 0;
                case Message.Delegate m -> m.isCrowded() ? 1 : 0;
                case Message.Recalled m -> m.splits().length;
                default -> 0;
            };
            java.time.Instant now = java.time.Instant.now();
            LINES.add(way + " " + type + " " + job.query().gateway() + " " + job.query().number() + " " + job.coordinator() + " " + job.number() + " " + peer + " " + bytes + " " + flag + " "
                    + ((now.getEpochSecond() % 100000 * 1000000 + now.getNano() / 1000 - nanos / 1000) / 100) + " " + nanos / 100000);
        }
    }
}
