package dev.tideline.cli;

import static java.util.Objects.requireNonNullElse;

import dev.tideline.cli.LocalCluster.Settings;
import dev.tideline.cli.client.Connections;
import dev.tideline.server.system.Ports;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        sortOptions = false,
        description = "Starts a cluster on this machine, or those of its nodes that are not running.")
final class UpCommand implements Runnable {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Holds the data, logs and process ids.")
    private Path directory;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "At least five, which is the default. A larger number adds nodes.")
    private Integer nodes;

    @Option(names = "--port", paramLabel = "P", description = "Node K serves SQL on P + 10*K. The default is 5439.")
    private Integer port;

    @Option(names = "--memory", paramLabel = "SIZE", description = "For each node. The default is 2g.")
    private String memory;

    @Option(names = "--cache", paramLabel = "SIZE", description = "The most of that for column chunks, this time only.")
    private String cache;

    @Option(names = "--cores", paramLabel = "C", description = "For each node. The default is an even share.")
    private Integer cores;

    @Option(
            names = "--pin",
            paramLabel = "FIRST_CPU",
            description = "Gives each node its own processors, from this one up.")
    private Integer firstCpu;

    @Option(names = "--racks", paramLabel = "NAME", split = ",", description = "Nodes take these racks in turn.")
    private List<String> racks;

    @Option(names = "--only", paramLabel = "K", split = ",", description = "Starts only this node.")
    private List<Integer> only;

    @Option(names = "--secure", description = "Uses TLS and passwords from now on. Writes DIR/secret and DIR/password.")
    private boolean secure;

    @Option(names = "--trust-disk", description = NodeCommand.TRUST_DISK)
    private boolean trustDisk;

    @Override
    public void run() {
        LocalCluster cluster = LocalCluster.create(directory, settings());
        if (racks != null) {
            cluster.inRacks(racks);
        }
        if (cache != null) {
            cluster.withCacheOf(NodeResources.parseBytes(cache));
        }
        if (secure) {
            cluster.secure();
        }
        List<Integer> chosen = requireNonNullElse(only, cluster.inService());
        if (!cluster.nodes().containsAll(chosen)) {
            throw new IllegalArgumentException(
                    "The nodes are numbered from 0 to " + cluster.nodes().getLast() + ".");
        }
        if (cluster.start(chosen, trustDisk)) {
            String password = cluster.passwordFile()
                    .map(file -> "TIDELINE_PASSWORD=$(cat " + file + ") ")
                    .orElse("");
            System.out.println("Up. Connect with: " + password + "./tideline sql --url "
                    + Connections.withoutPassword(cluster.url(chosen.getFirst())));
            System.out.println("The console is at " + (password.isEmpty() ? "http" : "https") + "://127.0.0.1:"
                    + (cluster.sqlPort(chosen.getFirst()) + Ports.HTTP_OFFSET) + "/console");
        } else {
            System.out.println(
                    "Started, but waiting for more of the voters before it answers. For which, see: ./tideline status --dir "
                            + directory);
        }
    }

    /** Options that are left out keep the values of the last run. */
    private Settings settings() {
        Optional<Settings> saved = LocalCluster.open(directory).map(LocalCluster::settings);
        int count = requireNonNullElse(nodes, LocalCluster.VOTERS);
        Settings base = saved.orElseGet(() -> new Settings(
                count, Connections.DEFAULT_PORT, "2g", Settings.defaultCores(count), LocalCluster.NOT_PINNED));
        return new Settings(
                requireNonNullElse(nodes, base.nodes()),
                requireNonNullElse(port, base.port()),
                requireNonNullElse(memory, base.memory()),
                requireNonNullElse(cores, base.cores()),
                requireNonNullElse(firstCpu, base.firstCpu()));
    }
}
