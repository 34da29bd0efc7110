package dev.tideline.bench.formats;

import dev.tideline.catalog.state.Command;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.wire.Codec;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Message;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Takes the file that nodes wrote under TIDELINE_CAPTURE, and compares encodings of those messages and of a large catalog. */
public final class CompareFormats {
    private static int kept;

    private CompareFormats() {}

    @SuppressWarnings("unchecked")
    public static void main(String[] arguments) throws Exception {
        Map<String, List<Object>> kinds = new TreeMap<>();
        Codec<Job> jobs = Codec.of(Job.class);
        Codec<Message> messages = Codec.of(Message.class);
        for (String line : Files.readAllLines(Path.of(arguments[0]))) {
            byte[] bytes = Base64.getDecoder().decode(line.substring(1));
            Object value = line.charAt(0) == 'J' ? jobs.decode(bytes) : messages.decode(bytes);
            kinds.computeIfAbsent(value.getClass().getSimpleName(), _ -> new ArrayList<>())
                    .add(value);
            if (value instanceof Message) {
                kinds.computeIfAbsent("all messages", _ -> new ArrayList<>()).add(value);
            }
        }
        List<Segment> segments = new ArrayList<>();
        var random = new java.util.SplittableRandom(1);
        for (int load = 0; load < 1250; load++) {
            for (int partition = 0; partition < 800; partition++) {
                segments.add(dev.tideline.bench.control.HugeTable.sample(load, partition, random));
            }
        }
        kinds.put("CommitLoad", List.of(new Command.CommitLoad(1, 1, segments.subList(800_000, 800_800), "id")));
        System.out.println(
                "kind, count; bytes: positional, tagged, protobuf; ns to encode, and to decode: positional, tagged");
        for (int round = 0; round < 2; round++) {
            for (var kind : kinds.entrySet()) {
                Object first = kind.getValue().getFirst();
                Class<?> type =
                        first instanceof Job ? Job.class : first instanceof Message ? Message.class : Command.class;
                String line = compare((Class<Object>) type, kind.getValue());
                if (round == 1) {
                    System.out.println(kind.getKey() + " " + line);
                }
            }
        }
        var table = new Table(1, "t", Collections.nCopies(10, new Column("c", Type.BIGINT, true)), List.of(), 800);
        List<byte[]> pages = new TableSnapshot(table, segments)
                .pages()
                .map(SegmentPage::encoded)
                .toList();
        long tagged = 0;
        long protobuf = 0;
        Codec<Segment> codec = Codec.of(Segment.class);
        for (Segment segment : segments) {
            tagged += codec.encode(segment).length - 4;
            protobuf += Protobuf.encode(Segment.class, segment).length + 3;
        }
        System.out.printf(
                "a million segments: pages %d, tagged records %d, protobuf %d; ms to open the pages %.0f%n",
                pages.stream().mapToLong(page -> page.length).sum(),
                tagged,
                protobuf,
                Math.min(nanos(pages, SegmentPage::decode), nanos(pages, SegmentPage::decode)) * pages.size() / 1e6);
    }

    private static String compare(Class<Object> type, List<Object> values) throws Exception {
        var before = dev.tideline.bench.formats.positional.Codec.of(type);
        Codec<Object> after = Codec.of(type);
        List<byte[]> old = values.stream().map(before::encode).toList();
        List<byte[]> now = values.stream().map(after::encode).toList();
        List<byte[]> proto = new ArrayList<>();
        for (Object value : values) {
            proto.add(Protobuf.encode(type, value));
        }
        double[] best = {1e18, 1e18, 1e18, 1e18};
        for (int turn = 0; turn < 7; turn++) {
            best[0] = Math.min(best[0], nanos(values, before::encode));
            best[1] = Math.min(best[1], nanos(values, after::encode));
            best[2] = Math.min(best[2], nanos(old, before::decode));
            best[3] = Math.min(best[3], nanos(now, after::decode));
        }
        return "%d; %.1f %.1f %.1f; %.0f %.0f; %.0f %.0f"
                .formatted(values.size(), mean(old), mean(now), mean(proto), best[0], best[1], best[2], best[3]);
    }

    private static double mean(List<byte[]> all) {
        return all.stream().mapToInt(bytes -> bytes.length).average().orElseThrow();
    }

    /** Of this thread's processor time, for each value. */
    private static <T> double nanos(List<T> values, Function<T, Object> work) {
        var clock = ManagementFactory.getThreadMXBean();
        long start = clock.getCurrentThreadCpuTime();
        long count = 0;
        while (clock.getCurrentThreadCpuTime() - start < 20_000_000) {
            for (T value : values) {
                kept += work.apply(value) == null ? 1 : 0;
            }
            count += values.size();
        }
        return (double) (clock.getCurrentThreadCpuTime() - start) / count;
    }
}
