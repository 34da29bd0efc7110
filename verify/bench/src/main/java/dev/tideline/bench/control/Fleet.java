package dev.tideline.bench.control;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Processes of {@link Members}, in a temporary folder.  */
final class Fleet implements AutoCloseable {
    private final Path directory = Files.createTempDirectory("tideline-members");
    private final Process[] processes;
    private final int port;
    private final int nodes;
    private final List<String> options;

    Fleet(int nodes, int processCount, int port, String... javaOptions) throws IOException {
        this.processes = new Process[processCount];
        this.port = port;
        this.nodes = nodes;
        this.options = List.of(javaOptions);
        for (int process = 0; process < processCount; process++) {
            launch(process);
        }
    }

    /** Kills the process first, if it is running. */
    void launch(int process) throws IOException {
        if (processes[process] != null) {
            processes[process].destroyForcibly().onExit().join();
        }
        ProcessBuilder builder = new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "--add-modules=jdk.incubator.vector",
                "-cp",
                System.getProperty("java.class.path"));
        builder.command().addAll(options);
        Stream.of(Members.class.getName(), directory, port, nodes, process, processes.length)
                .forEach(argument -> builder.command().add(argument.toString()));
        processes[process] = builder.redirectError(
                        ProcessBuilder.Redirect.appendTo(log(process).toFile()))
                .start();
    }

    long[] ask(int process, String order, int argument) throws IOException {
        tell(process, order, argument);
        return answer(process);
    }

    /** All work at once. Their answers always come in the same order. */
    long[] askAll(String order, int argument) throws IOException {
        for (int process = 0; process < processes.length; process++) {
            tell(process, order, argument);
        }
        LongStream.Builder all = LongStream.builder();
        for (int process = 0; process < processes.length; process++) {
            Arrays.stream(answer(process)).forEach(all);
        }
        return all.build().toArray();
    }

    private void tell(int process, String order, int argument) throws IOException {
        processes[process].outputWriter().write(order + " " + argument + "\n");
        processes[process].outputWriter().flush();
    }

    private long[] answer(int process) throws IOException {
        for (String line; (line = processes[process].inputReader().readLine()) != null; ) {
            if (line.startsWith(Members.ANSWER)) {
                return Arrays.stream(line.substring(Members.ANSWER.length()).split(" "))
                        .filter(word -> !word.isEmpty())
                        .mapToLong(Long::parseLong)
                        .toArray();
            }
        }
        throw new IOException("Process " + process + " failed:\n"
                + String.join(
                        "\n",
                        logged(process).reversed().stream().limit(30).toList().reversed()));
    }

    List<String> logged(int process) throws IOException {
        return Files.readAllLines(log(process));
    }

    private Path log(int process) {
        return directory.resolve(process + ".log");
    }

    @Override
    public void close() throws IOException {
        Arrays.stream(processes)
                .forEach(process -> process.destroyForcibly().onExit().join());
        try (Stream<Path> files = Files.walk(directory)) {
            files.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
        }
    }
}
