package dev.tideline.solver;

import com.microsoft.z3.Global;
import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.algebra.defined.Definition;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.wire.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Proves a definition in a child process. Z3 is native code that can crash, hang or eat memory, and
 * any of these must cost no more than a proof. The two processes talk through files in one folder.
 */
public final class ProverProcess {
    private static final Codec<Definition> QUESTIONS = Codec.of(Definition.class);
    private static final Codec<Defined> ANSWERS = Codec.of(Defined.class);
    private static final String QUESTION = "question";
    private static final String ANSWER = "answer";
    private static final long POLL_MILLIS = 50;

    /** One at a time, so that a node's solvers never take more than one's memory. */
    private static final Semaphore TURN = new Semaphore(1, true);

    private ProverProcess() {}

    /** Always gives a usable aggregate, unless {@code checkCancelled} throws. */
    public static Defined prove(Definition definition, Duration limit, Runnable checkCancelled) {
        try {
            return proveInTurn(definition, limit, checkCancelled);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The proof was interrupted.");
        }
    }

    private static Defined proveInTurn(Definition definition, Duration limit, Runnable checkCancelled)
            throws InterruptedException {
        while (!TURN.tryAcquire(POLL_MILLIS, TimeUnit.MILLISECONDS)) {
            checkCancelled.run();
        }
        try {
            Path folder = Files.createTempDirectory("tideline-prover");
            try {
                return prove(definition, limit, checkCancelled, folder);
            } finally {
                delete(folder);
            }
        } catch (IOException failure) {
            return new Defined(definition, List.of(), "The solver could not be run: " + failure.getMessage());
        } finally {
            TURN.release();
        }
    }

    private static Defined prove(Definition definition, Duration limit, Runnable checkCancelled, Path folder)
            throws IOException, InterruptedException {
        Files.write(folder.resolve(QUESTION), QUESTIONS.encode(definition));
        long deadline = System.nanoTime() + limit.toNanos();
        Process child = start(folder, limit);
        boolean ended = false;
        try {
            while (!ended && System.nanoTime() - deadline < 0) {
                checkCancelled.run();
                ended = child.waitFor(POLL_MILLIS, TimeUnit.MILLISECONDS);
            }
        } finally {
            child.destroyForcibly().waitFor();
        }
        if (Files.exists(folder.resolve(ANSWER))) {
            return ANSWERS.decode(Files.readAllBytes(folder.resolve(ANSWER)));
        }
        return new Defined(
                definition,
                List.of(),
                ended
                        ? "The solver crashed, with exit code " + child.exitValue() + "."
                        : "The solver ran out of time, after " + limit.toMillis() + " ms.");
    }

    private static Process start(Path folder, Duration limit) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx96m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:-CreateCoredumpOnCrash",
                        "-XX:ErrorFile=" + folder.resolve("crash"),
                        "-Djava.io.tmpdir=" + folder, // Where Z3 unpacks itself.
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ProverProcess.class.getName(),
                        folder.toString(),
                        Long.toString(2 * limit.toMillis()))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        // The node's secrets may be there, and this process works on what an analyst wrote.
        builder.environment().keySet().removeIf(name -> name.startsWith("TIDELINE_"));
        return builder.start();
    }

    private static void delete(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            paths.sorted(Comparator.reverseOrder())
                    .forEach(path -> path.toFile().delete());
        }
    }

    /** The child. It takes the folder, and how many milliseconds it may live should its parent die. */
    public static void main(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[0]);
        CompletableFuture.delayedExecutor(Long.parseLong(arguments[1]), TimeUnit.MILLISECONDS)
                .execute(() -> Runtime.getRuntime().halt(1));
        Global.setParameter("memory_max_size", "256");
        DefinitionProver.prove(QUESTIONS.decode(Files.readAllBytes(folder.resolve(QUESTION))), answer -> {
            try {
                Path draft = Files.write(folder.resolve("draft"), ANSWERS.encode(answer));
                Files.move(draft, folder.resolve(ANSWER), StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }
}
