package dev.tideline.cli;

import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stops a cluster on this machine. Its data stays.")
final class DownCommand implements Runnable {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The folder that was given to up.")
    private Path directory;

    @Override
    public void run() {
        LocalCluster.open(directory)
                .ifPresentOrElse(
                        LocalCluster::stop, () -> System.out.println("There is no cluster in " + directory + "."));
    }
}
