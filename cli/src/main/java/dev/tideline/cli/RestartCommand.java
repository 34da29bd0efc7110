package dev.tideline.cli;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "restart",
        description = "Restarts a local cluster's nodes with this build, one at a time, while the others serve.")
final class RestartCommand implements Runnable {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The folder that was given to up.")
    private Path directory;

    @Override
    public void run() {
        LocalCluster cluster = LocalCluster.existing(directory);
        cluster.start();
        // A frozen node is already down to the others. With two, stopping a third would stop the cluster.
        Set<Integer> notServing = cluster.waits().keySet();
        List<Integer> order = cluster.inService().stream()
                .sorted(Comparator.comparing(node -> !notServing.contains(node)))
                .toList();
        for (int node : order) {
            cluster.stop(node);
            if (!cluster.start(List.of(node))) {
                throw new IllegalStateException("Node " + node + " is not serving yet, so no other is stopped.");
            }
            System.out.println("Node " + node + " is back.");
        }
    }
}
