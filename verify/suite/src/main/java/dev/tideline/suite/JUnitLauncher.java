package dev.tideline.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.suite.Weights.Weight;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs JUnit's console launcher in a compiled module's folder, in a new JVM each time. */
record JUnitLauncher(Path root, List<String> properties, boolean includesLongTests, Neighbours neighbours) {
    private static final Pattern DISCOVERED_CLASS =
            Pattern.compile("\\[engine:[\\w-]+]/\\[class(?:-template)?:([\\w.$]+)]");

    /** Tests have timeouts of their own. This one only keeps a hung JVM from taking the report of all others with it. */
    private static final Duration HUNG_AFTER = Duration.ofMinutes(45);

    private static final Duration LONG_TESTS_HUNG_AFTER = Duration.ofHours(6);

    /** The module's classes that have tests, whatever their names. */
    List<TestClass> discover(String module) throws IOException, InterruptedException {
        List<String> command = launcher(module, List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
        command.addAll(List.of(
                "discover", "--scan-classpath=target/test-classes", "--include-classname=.*", "--details=flat"));
        Process process = inFolderOf(module, command).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException("Cannot list the tests of " + module + ":\n" + output);
        }
        List<String> names = DISCOVERED_CLASS
                .matcher(output)
                .results()
                .map(match -> match.group(1))
                .distinct()
                .toList();
        requireDiscovered(root.resolve(module, "src/test/java"), names);
        return names.stream()
                .map(name -> new TestClass(module, name, Optional.empty()))
                .toList();
    }

    /** JUnit's scan passes over a class that it cannot load without a word. */
    private static void requireDiscovered(Path sources, List<String> names) throws IOException {
        try (Stream<Path> files = Files.walk(sources)) {
            List<String> missed = files.map(file -> sources.relativize(file).toString())
                    .filter(file -> file.endsWith("Test.java"))
                    .map(file -> file.replace(".java", "").replace('/', '.'))
                    .filter(name -> !names.contains(name))
                    .toList();
            if (!missed.isEmpty()) {
                throw new IOException("JUnit finds no test in " + missed);
            }
        }
    }

    Outcome run(TestClass test, Weight weight, List<Integer> processors) throws IOException, InterruptedException {
        Path folder = emptyFolder(root.resolve("target/tests", test.id()));
        Path log = folder.resolve("output.log");
        // Linux may share processors by session. Each node has its own, so tests that shared one would be starved.
        List<String> command =
                new ArrayList<>(List.of("setsid", "--wait", "nice", "-n", weight.isSimulation() ? "10" : "0"));
        String cpuList = processors.stream().map(String::valueOf).collect(Collectors.joining(","));
        command.addAll(List.of("taskset", "--cpu-list", cpuList));
        command.addAll(launcher(test.module(), sizedFor(weight)));
        command.addAll(List.of(
                "execute",
                "--select-class=" + test.name(),
                includesLongTests ? "--fail-if-no-tests" : "--exclude-tag=long",
                "--include-classname=.*",
                "--details=testfeed",
                "--disable-banner",
                "--disable-ansi-colors",
                "--reports-dir=" + folder));
        test.method().ifPresent(method -> command.add("--include-methodname=.*#" + method));
        neighbours.started(test);
        long startNanos = System.nanoTime();
        Process process =
                inFolderOf(test.module(), command).redirectOutput(log.toFile()).start();
        if (!process.waitFor(includesLongTests ? LONG_TESTS_HUNG_AFTER : HUNG_AFTER)) {
            stop(process);
            Files.writeString(log, "\nThe JVM was stopped, since it seemed to hang.\n", StandardOpenOption.APPEND);
        }
        String setting = "It had processors %s. The load at its end was %.0f. Beside it ran %s."
                .formatted(
                        cpuList,
                        ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage(),
                        neighbours.ended(test));
        return Outcome.read(test, Duration.ofNanos(System.nanoTime() - startNanos), log, setting, process.exitValue());
    }

    /** Left alone, each JVM would size its heap, its collector and its streams for the whole machine. */
    private static List<String> sizedFor(Weight weight) {
        List<String> options = new ArrayList<>(
                List.of("-Xmx8g", "-XX:CICompilerCount=3", "-XX:ParallelGCThreads=" + (weight.cores() + 1)));
        options.addAll(
                weight.isSimulation()
                        ? List.of(
                                "-Djava.util.concurrent.ForkJoinPool.common.parallelism=" + weight.cores(),
                                "-XX:+UseParallelGC",
                                "-XX:+UseTransparentHugePages",
                                "-Xmn" + weight.gigabytes() * 512 + "m",
                                "-Xms" + weight.gigabytes() * 768 + "m")
                        : List.of("-Xms256m"));
        return options;
    }

    /** Gently at first, so that its shutdown hooks stop its clusters. */
    private static void stop(Process process) throws InterruptedException {
        process.destroy();
        if (!process.waitFor(Duration.ofMinutes(1))) {
            process.destroyForcibly().waitFor();
        }
    }

    private List<String> launcher(String module, List<String> jvmOptions) throws IOException {
        Path target = root.resolve(module, "target");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-ea",
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                // A test that JUnit would ignore, such as a private one, fails instead.
                "-Djunit.platform.discovery.issue.severity.critical=WARNING",
                "-cp",
                target.resolve("test-classes") + ":" + target.resolve("classes") + ":"
                        + Files.readString(target.resolve("test-classpath.txt"))));
        command.addAll(jvmOptions);
        command.addAll(properties);
        command.add("org.junit.platform.console.ConsoleLauncher");
        return command;
    }

    private ProcessBuilder inFolderOf(String module, List<String> command) {
        return new ProcessBuilder(command)
                .directory(root.resolve(module).toFile())
                .redirectErrorStream(true);
    }

    /** An earlier run's report must not stand in for one that was never written. */
    private static Path emptyFolder(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
        return folder;
    }
}
