package dev.tideline.bench;

import dev.tideline.bench.check.Reference;
import dev.tideline.bench.demo.Overheating;
import dev.tideline.bench.demo.Races;
import dev.tideline.bench.demo.Screen;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.run.Slowdown;
import dev.tideline.bench.run.Venue;
import dev.tideline.bench.workload.Freight;
import dev.tideline.bench.workload.Workload;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Starts a cluster, loads freight data, slows a node, and races Tideline against the conventional way.")
final class DemoCommand implements Callable<Integer> {
    private static final int SLOW_NODE = 2;

    @Mixin
    private Venue venue = new Venue("1g");

    @Option(names = "--rows", description = "Rows in each event table. The default suits this machine's cores.")
    private long rows = Math.min(10, Runtime.getRuntime().availableProcessors()) * 1_000_000L;

    private final Screen screen = new Screen();

    @Override
    public Integer call() throws Exception {
        screen.heading("Tideline: exact answers on time, while a machine is slow");
        Workload workload = Freight.workload(rows, 1);
        try (var _ = screen.step("Starting the nodes, each a process of its own", venue::open)) {
            Loading loading = new Loading(workload, venue.urls());
            screen.step(
                    "Loading %,d shipment events and as many sensor readings, three copies of each".formatted(rows),
                    () -> {
                        loading.createTables();
                        loading.load(0, 1);
                        loading.settle();
                        return null;
                    });
            try (Reference reference = screen.step(
                    "Giving DuckDB the same data, to check every answer",
                    () -> new Reference(workload, venue.directory().resolve("demo-%d.duckdb".formatted(rows))))) {
                return race(new Races(workload, venue.urls().getLast(), reference, screen)) ? 0 : 1;
            }
        }
    }

    private boolean race(Races races) throws Exception {
        screen.step("Warming up", races::warmUp);
        boolean followed;
        try (var _ =
                new Slowdown(() -> venue.cluster().process(SLOW_NODE).stream().toList())) {
            screen.heading("Node %d of %d is now 20x slow: it is stopped for 95 ms of every 100, and nobody was told"
                    .formatted(SLOW_NODE, venue.urls().size()));
            races.showSingleQueries();
            races.showTheMix();
            followed = new Overheating(venue.urls().getFirst(), venue.urls().getLast(), screen).show();
        }
        return races.showVerdict() && followed;
    }
}
