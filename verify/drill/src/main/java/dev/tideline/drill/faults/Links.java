package dev.tideline.drill.faults;

import static java.util.stream.Collectors.joining;

import dev.tideline.cli.LocalCluster;
import dev.tideline.server.DrilledLinks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** Cuts links between nodes that were started with its option, through {@link DrilledLinks}. */
public record Links(LocalCluster cluster) {
    public String javaOption(int node) {
        return "-D" + DrilledLinks.PROPERTY + "=" + file(node);
    }

    /** Messages of so many bytes or more are lost both ways. */
    void cut(int node, List<Integer> others, int leastBytes) throws IOException {
        deafen(node, others, leastBytes);
        for (int other : others) {
            deafen(other, List.of(node), leastBytes);
        }
    }

    void heal() throws IOException {
        for (int node : cluster.nodes()) {
            Files.deleteIfExists(file(node));
        }
    }

    private void deafen(int node, List<Integer> senders, int leastBytes) throws IOException {
        Path draft = Files.writeString(
                Path.of(file(node) + ".new"),
                senders.stream().map(String::valueOf).collect(joining(" ", leastBytes + " ", "")));
        Files.move(draft, file(node), StandardCopyOption.ATOMIC_MOVE);
    }

    private Path file(int node) {
        return cluster.log(node).resolveSibling("node-" + node + ".lost");
    }
}
