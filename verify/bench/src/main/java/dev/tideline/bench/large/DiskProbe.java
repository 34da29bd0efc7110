package dev.tideline.bench.large;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** The library {@code disk-probe.c}, which sits between the nodes and their files, and the files that steer it. */
record DiskProbe(Path folder) {
    /** Bytes, over all nodes. */
    record Spills(long read, long written) {}

    static DiskProbe compile(Testbed testbed) throws IOException, InterruptedException {
        DiskProbe probe = new DiskProbe(testbed.folder().getParent());
        Path source = Testbed.ownCheckout().resolve("verify/bench/disk-probe.c");
        Process gcc = new ProcessBuilder(
                        "gcc", "-O2", "-shared", "-fPIC", "-o", "" + probe.library(), "" + source, "-ldl")
                .inheritIO()
                .start();
        if (gcc.waitFor() != 0) {
            throw new IOException("gcc could not compile " + source);
        }
        Files.write(probe.counts(), new byte[2 * Long.BYTES]);
        probe.restoreSpeed();
        return probe;
    }

    /** What nodes must be started with. */
    Map<String, String> environment() {
        return Map.of("LD_PRELOAD", "" + library(), "SLOW_DISK", "" + link(), "SPILL_COUNTS", "" + counts());
    }

    void slowDown(Path nodeFolder) throws IOException {
        Files.createSymbolicLink(link(), nodeFolder);
    }

    void restoreSpeed() throws IOException {
        Files.deleteIfExists(link());
    }

    Spills spills() throws IOException {
        ByteBuffer counts = ByteBuffer.wrap(Files.readAllBytes(counts())).order(ByteOrder.nativeOrder());
        return new Spills(counts.getLong(), counts.getLong());
    }

    private Path library() {
        return folder.resolve("disk-probe.so");
    }

    private Path link() {
        return folder.resolve("slow-disk");
    }

    private Path counts() {
        return folder.resolve("spill-counts");
    }
}
