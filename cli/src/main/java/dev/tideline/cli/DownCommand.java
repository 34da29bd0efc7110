package dev.tideline.cli;

import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stops a cluster on this machine. Its data stays.")
final class DownCommand implements Runnable {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The folder that was given to up.")
    private Path directory;

    @Option(names = "--only", paramLabel = "K", description = "Stops only this node, once its statements have ended.")
    private Integer only;

    @Override
    public void run() {
        LocalCluster.open(directory)
                .ifPresentOrElse(
                        only == null ? LocalCluster::stop : cluster -> cluster.stop(only),
                        () -> System.out.println("There is no cluster in " + directory + "."));
    }
}
