package dev.tideline.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.code_intelligence.jazzer.Jazzer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "tideline fuzz",
        sortOptions = false,
        showDefaultValues = true,
        description =
                "Feeds mutated inputs to the ports and the file readers. Exit code 0 means that nothing was found.")
public final class Main implements Callable<Integer> {
    static final String AUDITED = "The last audit passed.";
    private static final Pattern PROGRESS = Pattern.compile("(?m)^(?:#|stat::number_of_executed_units: )(\\d+)\\s");
    private static final Pattern FINDING = Pattern.compile("== Java Exception|ERROR: libFuzzer|Terminating due to");
    private static final int START_SECONDS = 300;

    private record Outcome(Target.Kind target, long inputs, long findings, boolean finished) {}

    @Parameters(paramLabel = "TARGET", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<Target.Kind> targets = List.of(Target.Kind.values());

    @Option(names = "--seconds", description = "For each target.")
    private int seconds = 600;

    @Option(names = "--jobs", description = "Targets at a time. Each needs a core and up to 3 GB.")
    private int jobs = 4;

    @Option(
            names = "--dir",
            description = "Keeps each target's corpus, log and findings. A later run goes on from there.")
    private Path directory = Path.of(System.getProperty("tideline.root", "."), "target", "fuzz");

    @Option(names = "--help", usageHelp = true, description = "Shows this text.")
    private boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        Runtime.getRuntime()
                .addShutdownHook(
                        new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
        boolean clean = true;
        try (var threads = Executors.newFixedThreadPool(jobs)) {
            for (Future<Outcome> run : targets.stream()
                    .map(target -> threads.submit(() -> fuzz(target)))
                    .toList()) {
                Outcome outcome = run.get();
                System.out.printf(
                        "%-14s %,12d inputs, %d findings%s%n",
                        outcome.target(),
                        outcome.inputs(),
                        outcome.findings(),
                        outcome.finished() ? "" : ", and it did not finish");
                clean &= outcome.finished() && outcome.findings() == 0;
            }
        }
        System.out.println("The logs, and any inputs that failed, are in " + directory + ".");
        return clean ? 0 : 1;
    }

    private Outcome fuzz(Target.Kind target) throws IOException, InterruptedException {
        Path folder = directory.resolve(target.toString()).toAbsolutePath();
        Path corpus = Files.createDirectories(folder.resolve("corpus"));
        Path scratch = Files.createTempDirectory(folder, "scratch");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1500m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-OmitStackTraceInFastThrow",
                "-XX:+EnableDynamicAgentLoading",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djava.io.tmpdir=" + scratch,
                // Each refused message is logged with its stack, which would fill the disk.
                "-Dtideline.log=" + (target == Target.Kind.INTERNAL_PORT ? "OFF" : "ERROR"),
                "-cp",
                System.getProperty("java.class.path"),
                Jazzer.class.getName()));
        command.addAll(List.of(
                "--target_class=" + Harness.class.getName(),
                "--target_args=" + target.name() + " " + folder,
                "--instrumentation_includes=dev.tideline.**:org.apache.parquet.**",
                "--custom_hook_includes=dev.tideline.**:org.apache.parquet.**",
                // The nodes rightly connect to one another.
                "--disabled_hooks=com.code_intelligence.jazzer.sanitizers.ServerSideRequestForgery",
                "--keep_going=40",
                "-max_total_time=" + seconds,
                "-max_len=8192",
                "-timeout=90",
                "-rss_limit_mb=3500",
                "-print_final_stats=1",
                corpus.toString()));
        Path log = folder.resolve("log");
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        process.waitFor(seconds + START_SECONDS, TimeUnit.SECONDS);
        process.destroyForcibly().waitFor();
        try (Stream<Path> files = Files.walk(scratch)) {
            files.sorted(Comparator.reverseOrder())
                    .forEach(file -> file.toFile().delete());
        }
        String text = Files.readString(log, ISO_8859_1);
        long inputs = PROGRESS.matcher(text)
                .results()
                .mapToLong(line -> Long.parseLong(line.group(1)))
                .max()
                .orElse(0);
        return new Outcome(target, inputs, FINDING.matcher(text).results().count(), text.contains(AUDITED));
    }
}
