package dev.tideline.lint;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** {@code ./tideline lint}. Its arguments are the folders of modules that have been compiled. */
public final class Main {
    private Main() {}

    public static void main(String[] modules) throws IOException, InterruptedException, ExecutionException {
        Path root = Path.of(System.getProperty("tideline.root", "."));
        var linter = new Linter(Exemptions.of(root, Files.readAllLines(root.resolve("verify/lint/exempt.txt"))));
        List<Future<Optional<String>>> reports = new ArrayList<>();
        try (var pool = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            for (String name : modules) {
                Path module = root.resolve(name);
                String classPath = String.join(
                        ":",
                        module.resolve("target/test-classes").toString(),
                        module.resolve("target/classes").toString(),
                        Files.readString(module.resolve("target/test-classpath.txt")));
                for (String sourceSet : List.of("main", "test")) {
                    reports.add(pool.submit(() -> linter.check(module, sourceSet, classPath)));
                }
            }
        }
        boolean clean = true;
        for (var report : reports) {
            report.get().ifPresent(System.err::print);
            clean &= report.get().isEmpty();
        }
        System.err.println(clean ? "Lint found nothing." : "Lint failed. Every warning counts as an error.");
        System.exit(clean ? 0 : 1);
    }
}
