package dev.tideline.fuzz;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** What Jazzer calls, in a process of its own for each target. */
public final class Harness {
    private static final long AUDIT_NANOS = Duration.ofSeconds(10).toNanos();

    private static Target target;
    /** Running out of memory ends the process, as it would a node, before Jazzer can save anything. */
    private static RandomAccessFile lastInput;

    private static long auditedNanos;

    private Harness() {}

    /** Takes the target's name and its folder. */
    public static void fuzzerInitialize(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[1]);
        target = Target.Kind.valueOf(arguments[0]).open(Path.of(System.getProperty("java.io.tmpdir")));
        lastInput = new RandomAccessFile(folder.resolve("last-input").toFile(), "rw");
        List<byte[]> seeds = target.seeds();
        for (int seed = 0; seed < seeds.size(); seed++) {
            Files.write(folder.resolve("corpus/seed-" + seed), seeds.get(seed));
        }
        auditedNanos = System.nanoTime();
    }

    public static void fuzzerTestOneInput(byte[] input) throws Exception {
        lastInput.seek(0);
        lastInput.write(input);
        lastInput.setLength(input.length);
        target.take(input);
        if (System.nanoTime() - auditedNanos > AUDIT_NANOS) {
            auditedNanos = System.nanoTime();
            target.audit();
        }
    }

    /** Jazzer would never exit if this threw. */
    public static void fuzzerTearDown() {
        try {
            target.audit();
            System.err.println(Main.AUDITED);
        } catch (Exception | AssertionError failure) {
            failure.printStackTrace();
        }
    }
}
