package dev.tideline.cli;

import dev.tideline.cli.client.Connections;
import java.util.List;
import picocli.CommandLine.Option;

/** The nodes that a command may talk to. */
final class Nodes {
    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            description =
                    "Any node, or several with commas between them. The default is " + Connections.DEFAULT_URL + ".")
    private List<String> urls = List.of(Connections.DEFAULT_URL);

    /** A mistake in any of them is reported now, and not when the nodes before it have failed. */
    List<String> urls() {
        urls.forEach(Connections::checkKeys);
        return urls;
    }
}
