package dev.tideline.cli;

import dev.tideline.cli.proxy.LocalProxy;
import java.io.IOException;
import java.net.BindException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "proxy",
        sortOptions = false,
        description = "Runs beside any PostgreSQL client. Its reads then outlive their node, and avoid slow ones.")
final class ProxyCommand implements Callable<Integer> {
    @Mixin
    private Nodes nodes = new Nodes();

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "Where to take clients, on loopback only; 5438 by default.")
    private int port = 5438;

    @Override
    public Integer call() throws IOException {
        try (LocalProxy proxy = new LocalProxy(nodes.urls(), port)) {
            System.out.println("Connect to postgresql://127.0.0.1:" + proxy.port()
                    + "/tideline, as any of the cluster's users. Ctrl-C stops the proxy.");
            proxy.serve();
            return 0;
        } catch (BindException _) {
            throw new IllegalStateException("Port " + port + " is taken. Choose another with --port.");
        }
    }
}
