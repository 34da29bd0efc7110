package dev.tideline.lint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compiles a built module's new files once more, with Error Prone and NullAway, against the classes of the rest. */
final class Linter {
    /** Error Prone reaches into these packages of the compiler. */
    private static final List<String> JAVAC_PACKAGES =
            List.of("api", "code", "comp", "file", "main", "model", "parser", "processing", "tree", "util");

    private final Exemptions exemptions;

    Linter(Exemptions exemptions) {
        this.exemptions = exemptions;
    }

    /** The compiler's report, if it finds fault with the module's "main" or "test" sources. */
    Optional<String> check(Path module, String sourceSet, String classPath) throws IOException, InterruptedException {
        Path sourceRoot = module.resolve("src", sourceSet, "java");
        List<Path> files = javaFiles(sourceRoot);
        List<Path> checked =
                files.stream().filter(file -> !exemptions.covers(file)).toList();
        if (checked.isEmpty()) {
            return Optional.empty();
        }
        String plugin = "-Xplugin:ErrorProne "
                + (sourceSet.equals("main") ? nullAwayOptions(files, checked) : "-Xep:NullAway:OFF");
        Path output = Files.createDirectories(module.resolve("target", "lint", sourceSet));
        List<String> arguments = new ArrayList<>(List.of(
                plugin,
                "-Xmaxwarns",
                "1000",
                "-Xlint:-incubating",
                "--add-modules=jdk.incubator.vector",
                "-XDcompilePolicy=simple",
                "-XDaddTypeAnnotationsToSymbol=true",
                "--should-stop=ifError=FLOW",
                "-proc:none",
                "--processor-path=" + System.getProperty("java.class.path"),
                "--class-path=" + classPath,
                "-d",
                output.toString()));
        checked.forEach(file -> arguments.add(file.toString()));
        return compile(arguments, output.resolve("arguments.txt"));
    }

    /**
     * Exempt classes do not say what may be null, so NullAway believes only the annotations that they do have. It takes
     * each name for a prefix, so a name that would also hide a new class is left out.
     */
    private String nullAwayOptions(List<Path> files, List<Path> checked) {
        List<String> newClasses = checked.stream().map(Linter::className).toList();
        String unannotated = Stream.concat(exemptions.paths().stream(), files.stream())
                .map(Linter::className)
                .distinct()
                .filter(name -> newClasses.stream().noneMatch(newClass -> newClass.startsWith(name)))
                .collect(Collectors.joining(","));
        return "-XepOpt:NullAway:AnnotatedPackages=dev.tideline -XepOpt:NullAway:JSpecifyMode=true"
                + (unannotated.isEmpty() ? "" : " -XepOpt:NullAway:UnannotatedClasses=" + unannotated);
    }

    private static String className(Path file) {
        return file.toString().replaceAll(".*/src/\\w+/java/|\\.java$", "").replace('/', '.');
    }

    private static Optional<String> compile(List<String> arguments, Path argumentFile)
            throws IOException, InterruptedException {
        // The list of exempt classes is too long for a command line.
        Files.write(
                argumentFile,
                arguments.stream().map(argument -> '"' + argument + '"').toList());
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "javac").toString(),
                "-J-XX:TieredStopAtLevel=1",
                "-J-XX:+UseSerialGC",
                "@" + argumentFile));
        for (String name : JAVAC_PACKAGES) {
            command.add("-J--add-opens=jdk.compiler/com.sun.tools.javac." + name + "=ALL-UNNAMED");
        }
        Process javac = new ProcessBuilder(command).redirectErrorStream(true).start();
        String report = new String(javac.getInputStream().readAllBytes(), UTF_8);
        // With -Werror, javac would stop after the first file that has a warning.
        return javac.waitFor() == 0 && !report.contains("warning: ") ? Optional.empty() : Optional.of(report);
    }

    private static List<Path> javaFiles(Path sourceRoot) throws IOException {
        if (Files.notExists(sourceRoot)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(sourceRoot)) {
            return paths.filter(path -> path.toString().endsWith(".java"))
                    .sorted()
                    .toList();
        }
    }
}
