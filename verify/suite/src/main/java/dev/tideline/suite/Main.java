package dev.tideline.suite;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** {@code ./tideline test}, once everything is compiled: runs test classes from one queue, the longest first. */
public final class Main {
    /** A class that needs more cores than this starts first, since room for it would be made by leaving cores idle. */
    private static final int ORDINARY_CORES = 8;

    private Main() {}

    public static void main(String[] arguments) throws InterruptedException {
        Runtime.getRuntime()
                .addShutdownHook(
                        new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroy)));
        try {
            System.exit(run(new ArrayList<>(List.of(arguments))) ? 0 : 1);
        } catch (IOException | ExecutionException | IllegalArgumentException e) {
            System.err.println("tideline: " + e.getMessage());
            System.exit(2);
        }
    }

    private static boolean run(List<String> arguments) throws IOException, InterruptedException, ExecutionException {
        boolean includesLongTests = arguments.remove("--long");
        boolean recordsDurations = arguments.remove("--record-durations");
        List<String> properties = arguments.stream()
                .filter(argument -> argument.startsWith("-D"))
                .map(property -> property.contains("=") ? property : property + "=true")
                .toList();
        arguments.removeIf(argument -> argument.startsWith("-D"));
        if (recordsDurations && !arguments.isEmpty()) {
            throw new IllegalArgumentException("--record-durations needs a run of all the tests.");
        }

        Path root = Path.of(System.getProperty("tideline.root", "."));
        Path durationsFile = root.resolve("verify/suite", includesLongTests ? "long-durations.txt" : "durations.txt");
        Durations durations = Durations.read(durationsFile);
        Weights weights = Weights.read(root.resolve("verify/suite/weights.txt"));
        var machine = new Machine(Runtime.getRuntime().availableProcessors(), usableGigabytes());
        var launcher = new JUnitLauncher(root, properties, includesLongTests, new Neighbours());
        List<TestClass> queue = select(discover(machine, launcher), arguments).stream()
                .distinct()
                .sorted(Comparator.<TestClass>comparingInt(
                                test -> Math.max(weights.of(test).cores(), ORDINARY_CORES))
                        .thenComparingLong(durations::secondsOf)
                        .reversed())
                .toList();

        var schedule = new Schedule(Processors.allowed(), machine, weights, Crowding::measure);
        List<Outcome> outcomes = schedule.run(queue, (test, processors) -> {
            Outcome outcome = launcher.run(test, weights.of(test), processors);
            System.out.println(Report.progress(outcome));
            return outcome;
        });
        if (recordsDurations) {
            Durations.record(outcomes, durationsFile);
        }
        System.out.println(Report.summary(outcomes));
        return outcomes.stream().allMatch(outcome -> outcome.failed().isEmpty())
                && !outcomes.stream().allMatch(Outcome::ranNothing);
    }

    private static List<TestClass> discover(Machine machine, JUnitLauncher launcher)
            throws InterruptedException, ExecutionException {
        List<Future<List<TestClass>>> started = new ArrayList<>();
        for (String module : System.getProperty("tideline.modules", "").lines().toList()) {
            started.add(machine.start(new Weights.Weight(1, 1, Weights.Kind.PLAIN), () -> launcher.discover(module)));
        }
        return Machine.awaitAll(started).stream().flatMap(List::stream).toList();
    }

    private static List<TestClass> select(List<TestClass> all, List<String> selectors) {
        List<TestClass> selected = new ArrayList<>();
        for (String selector : selectors) {
            if (!selected.addAll(all.stream()
                    .flatMap(test -> test.selectedBy(selector).stream())
                    .toList())) {
                throw new IllegalArgumentException(
                        "no module or test class is named " + selector
                                + ".\nUsage: ./tideline test [--long] [--record-durations] [-DNAME=VALUE] [MODULE | CLASS | CLASS#METHOD]...");
            }
        }
        return selectors.isEmpty() ? all : selected;
    }

    /** An eighth of the machine's memory is left for the system and its file cache. */
    private static int usableGigabytes() {
        String given = System.getenv("TIDELINE_TEST_GIGABYTES");
        long bytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.max(1, given != null ? Integer.parseInt(given) : (int) ((bytes - bytes / 8) >> 30));
    }
}
