package dev.tideline.drill.soak;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads a node's gauges from outside: from the kernel, its folder and the JDK's {@code jcmd}. */
record Probe(long pid, Path folder, Path log) {
    /** @param histogram where to leave the count of live objects by class, which names a leak */
    Map<Gauge, Long> read(Path histogram) throws IOException, InterruptedException {
        Map<Gauge, Long> readings = new EnumMap<>(Gauge.class);
        Path process = Path.of("/proc", Long.toString(pid));
        List<String> status = Files.readAllLines(process.resolve("status"));
        readings.put(Gauge.RESIDENT, field(status, "VmRSS:", 1));
        readings.put(Gauge.THREADS, field(status, "Threads:", 1));
        readings.put(Gauge.OPEN_FILES, files(process.resolve("fdinfo").toFile()).count());
        readings.putAll(readFolder());
        readings.put(Gauge.HEAP, liveBytes(histogram) >> 10);
        return readings;
    }

    Map<Gauge, Long> readFolder() throws IOException {
        List<File> files = files(folder.toFile()).toList();
        long raftBytes = bytes(files.stream().filter(file -> file.getName().startsWith("log_")));
        return Map.of(
                Gauge.FILES, (long) files.size(),
                Gauge.RAFT_LOG, raftBytes >> 10,
                Gauge.DISK, (bytes(files.stream()) - raftBytes + Files.size(log)) >> 10);
    }

    private long liveBytes(Path histogram) throws IOException, InterruptedException {
        Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
        new ProcessBuilder(jcmd.toString(), Long.toString(pid), "GC.class_histogram")
                .redirectErrorStream(true)
                .redirectOutput(histogram.toFile())
                .start()
                .waitFor();
        List<String> lines = Files.readAllLines(histogram);
        // A collector may leave dead space in place, dressed up as arrays.
        long filler = lines.stream()
                .filter(line -> line.contains("jdk.internal.vm.Filler"))
                .mapToLong(line -> Long.parseLong(line.strip().split("\\s+")[2]))
                .sum();
        return field(lines, "Total", 2) - filler;
    }

    private long field(List<String> lines, String name, int column) throws IOException {
        String line = lines.stream()
                .filter(each -> each.startsWith(name))
                .findFirst()
                .orElseThrow(() -> new IOException("Process " + pid + " did not report its " + name));
        return Long.parseLong(line.split("\\s+")[column]);
    }

    /** Unlike {@link Files#walk}, this does not mind files that vanish meanwhile. */
    private static Stream<File> files(File root) {
        File[] children = root.listFiles();
        return children == null ? Stream.of(root) : Arrays.stream(children).flatMap(Probe::files);
    }

    private static long bytes(Stream<File> files) {
        return files.mapToLong(File::length).sum();
    }
}
