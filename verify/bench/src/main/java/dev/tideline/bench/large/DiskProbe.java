package dev.tideline.bench.large;

import dev.tideline.bench.run.Testbed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** The library {@code disk-probe.c}, which sits between the nodes and their files, and the files that steer it. */
record DiskProbe(Path folder) {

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
        probe.restoreSpeed();
        return probe;
    }

    /** What nodes must be started with. */
    Map<String, String> environment() {
        return Map.of("LD_PRELOAD", "" + library(), "SLOW_DISK", "" + link());
    }

    void slowDown(Path nodeFolder) throws IOException {
        Files.createSymbolicLink(link(), nodeFolder);
    }

    void restoreSpeed() throws IOException {
        Files.deleteIfExists(link());
    }

    private Path library() {
        return folder.resolve("disk-probe.so");
    }

    private Path link() {
        return folder.resolve("slow-disk");
    }
}
