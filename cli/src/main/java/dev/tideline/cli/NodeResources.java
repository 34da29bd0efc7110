package dev.tideline.cli;

import dev.tideline.dataflow.host.Host;
import dev.tideline.server.Node;
import dev.tideline.server.NodeOptions;
import dev.tideline.server.rehearsal.Rehearsal;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What one node may use, and the JVM command that keeps it within that. */
record NodeResources(long memoryBytes, int cores) {
    private static final long MEGABYTE = 1 << 20;
    private static final long LEAST_MEMORY = 512 * MEGABYTE;
    /** Classes, compiled code, thread stacks and network buffers. */
    private static final long JVM_OVERHEAD = 256 * MEGABYTE;

    /** Smaller nodes have no room for more compiled code. */
    private static final long LEAST_MEMORY_TO_COMPILE_EARLY = 2048 * MEGABYTE;

    private static final long OVERHEAD_OF_COMPILING_EARLY = 64 * MEGABYTE;

    private static final long LEAST_MEMORY_TO_PROMOTE_EARLY = 2048 * MEGABYTE;

    private static final Pattern SIZE = Pattern.compile("(\\d+(?:\\.\\d+)?)([mg])i?b?");

    NodeResources {
        if (memoryBytes < LEAST_MEMORY || cores < 1) {
            throw new IllegalArgumentException("A node needs at least 512m of memory and one core.");
        }
    }

    static long parseBytes(String size) {
        Matcher matcher = SIZE.matcher(size.toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new IllegalArgumentException("Write memory like 2g or 768m, not " + size + ".");
        }
        long unit = matcher.group(2).equals("g") ? 1024 * MEGABYTE : MEGABYTE;
        return (long) (Double.parseDouble(matcher.group(1)) * unit);
    }

    /** Small nodes need most of their heap for planning and working; large ones can give half to the cache. */
    long cacheBytes() {
        return Math.clamp(memoryBytes - 1024 * MEGABYTE, memoryBytes / 8, memoryBytes / 2);
    }

    /**
     * For queries and the cache together: so much that queries hold 60% of the memory before any must spill. Below about 2 GB the old generation has not that
     * much to spare beside the catalog, loads and the heap's reserve.
     */
    long queryBytes() {
        long oldBytes = heapBytes() - youngBytes();
        return Math.min(memoryBytes * 65 / 100, Math.max(oldBytes / 2, oldBytes - oldBytes / 16 - 96 * MEGABYTE));
    }

    private long heapBytes() {
        long moreCode = memoryBytes >= LEAST_MEMORY_TO_COMPILE_EARLY ? OVERHEAD_OF_COMPILING_EARLY : 0;
        return memoryBytes - JVM_OVERHEAD - moreCode - memoryBytes / 64 - (cores == 1 ? 0 : overheadOfMoreCores());
    }

    /** The parallel collector's tables, and more threads and buffers. The smallest nodes have no heap to spare for them. */
    private long overheadOfMoreCores() {
        return Math.clamp((memoryBytes - 768 * MEGABYTE) / 4, 0, 48 * MEGABYTE + memoryBytes / 256);
    }

    private long youngBytes() {
        return (heapBytes() - cacheBytes()) / 3;
    }

    /** One core takes seconds to fill a young generation of this size, so what outlasts two collections is a cache's. */
    private int tenuringThreshold() {
        return cores == 1 && memoryBytes >= LEAST_MEMORY_TO_PROMOTE_EARLY ? 1 : 2;
    }

    List<String> command(NodeOptions options) {
        long heapBytes = heapBytes();
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                marker(options.directory()),
                "-Xmx" + heapBytes / MEGABYTE + "m",
                "-Xms" + heapBytes / MEGABYTE + "m",
                "-Xmn" + youngBytes() / MEGABYTE + "m",
                // A query's state should outlast one collection without being promoted; the cache's should not be
                // copied often.
                "-XX:SurvivorRatio=4",
                "-XX:TargetSurvivorRatio=90",
                "-XX:InitialTenuringThreshold=" + tenuringThreshold(),
                "-XX:MaxTenuringThreshold=" + tenuringThreshold(),
                // The serial collector would leave a second core idle for up to a third of a shuffle.
                cores == 1 ? "-XX:+UseSerialGC" : "-XX:+UseParallelGC",
                "-XX:ActiveProcessorCount=" + cores,
                // Without this, each step of the class metadata's growth costs a full collection.
                "-XX:MetaspaceSize=256m",
                // With the usual limits on inlining, one method can take the compiler seconds, and hot loops wait
                // behind it.
                "-XX:FreqInlineSize=80",
                "-XX:MaxInlineLevel=7",
                "-XX:InlineSmallCode=1000",
                // Scans and hash tables touch memory all over, and small pages cost them a miss each time.
                "-XX:+UseTransparentHugePages",
                // The cache and the heap's reserve are to be dropped only as the last step before running out.
                "-XX:SoftRefLRUPolicyMSPerMB=100000000",
                // The counters' mapped file would let a busy disk stall collections.
                "-XX:+PerfDisableSharedMem",
                // Scans use it on processors with 512-bit registers.
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
        command.addAll(compilerFlags());
        if (memoryBytes >= LEAST_MEMORY_TO_COMPILE_EARLY) {
            // Planning and scheduling run once for a query, and a node is the gateway of few. With the usual
            // thresholds, they
            // would be interpreted for its first 200 queries, and optimised only after 5,000.
            command.addAll(List.of(
                    "-XX:Tier0InvokeNotifyFreqLog=3",
                    "-XX:Tier3InvocationThreshold=15",
                    "-XX:Tier3MinInvocationThreshold=8",
                    "-XX:Tier3CompileThreshold=500",
                    "-XX:Tier3BackEdgeThreshold=10000",
                    "-XX:Tier3InvokeNotifyFreqLog=8",
                    "-XX:Tier4InvocationThreshold=1000",
                    // Code that fills this share of its 240 MB costs a full collection. A node has 80 MB within
                    // minutes.
                    "-XX:SweeperThreshold=50",
                    "-D" + Rehearsal.PROPERTY + "=true"));
        }
        if (System.getProperty("os.name").equals("Linux")) {
            // Scans range over a gigabyte of cache, far more than the processor can map in small pages.
            command.add("-XX:+UseTransparentHugePages");
            // The C library keeps what the compiler and TLS have freed, unless it is asked to give it back.
            command.add("-XX:TrimNativeHeapInterval=5000");
        }
        // Adds JVM flags, to debug a node or to try others than those above. Unset because those were chosen by
        // measuring, and it gains nothing by itself. journal/decisions/operators/waiting-for-the-compiler.md has such a
        // trial.
        String extra = System.getenv("TIDELINE_JAVA_OPTIONS");
        if (extra != null && !extra.isBlank()) {
            command.addAll(List.of(extra.strip().split("\\s+")));
        }
        command.addAll(List.of("-cp", absoluteClassPath(), Node.class.getName()));
        command.addAll(options.toArguments());
        return command;
    }

    private List<String> compilerFlags() {
        if (cores >= Host.LEAST_CORES_OF_LARGE) {
            // Until a loop is optimised, all the threads that run it count its branches in the same memory.
            return List.of("-XX:Tier4MinInvocationThreshold=4", "-XX:Tier4BackEdgeThreshold=15000");
        }
        return List.of(
                // The compiler works for minutes after a start. It should mostly use the gaps between queries.
                "-XX:ThreadPriorityPolicy=1",
                "-XX:CompilerThreadPriority=5",
                // A method that loops over a batch is optimised soon, and once.
                "-XX:Tier4MinInvocationThreshold=100",
                "-XX:Tier4BackEdgeThreshold=600000");
    }

    /** Tells a node's process from a stranger that was given the same id later. */
    static String marker(Path nodeDirectory) {
        return "-Dtideline.node=" + nodeDirectory;
    }

    /** A tool with libraries of its own, such as the benchmark, names the jars that a node needs. */
    private static String absoluteClassPath() {
        String path = System.getProperty("tideline.nodeClassPath", System.getProperty("java.class.path"));
        return Arrays.stream(path.split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
