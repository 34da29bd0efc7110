package dev.tideline.cli;

import static java.util.Objects.requireNonNullElse;

import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What {@code status} says of the disks of the nodes that are up. */
record DiskStatus(List<Disk> disks) {
    record Disk(
            String node,
            String number,
            String path,
            String state,
            String problem,
            long damaged,
            long bytes,
            long freeBytes) {
        boolean works() {
            return state.equals("ok") || state.equals("full");
        }

        String line() {
            return "  node %s disk %s  %-7s %,d MB of segments, %,d MB free%s  %s%s"
                    .formatted(
                            node,
                            number,
                            state,
                            bytes >> 20,
                            freeBytes >> 20,
                            damaged == 0 ? "" : ", unreadable files: " + damaged,
                            path,
                            problem.isEmpty() ? "" : ": " + problem);
        }
    }

    static DiskStatus ask(StreamingClient client) throws SQLException {
        List<Disk> disks = new ArrayList<>();
        client.run(
                "SELECT node, disk, path, state, problem, damaged, bytes, free_bytes FROM system.disks ORDER BY 1, 2",
                row -> disks.add(new Disk(
                        row[0],
                        row[1],
                        row[2],
                        row[3],
                        requireNonNullElse(row[4], ""),
                        Long.parseLong(row[5]),
                        Long.parseLong(row[6]),
                        Long.parseLong(row[7]))));
        return new DiskStatus(disks);
    }

    /** Each disk has a line if it needs attention, or if a few nodes have several. */
    Stream<String> lines(int mostNodes) {
        long nodes = disks.stream().map(Disk::node).distinct().count();
        boolean listsAll = nodes < disks.size() && nodes <= mostNodes;
        return Stream.concat(
                Stream.of("disks    %d of %d work"
                        .formatted(disks.stream().filter(Disk::works).count(), disks.size())),
                disks.stream()
                        .filter(disk -> listsAll || !disk.state().equals("ok") || disk.damaged() > 0)
                        .map(Disk::line));
    }

    List<String> troubles() {
        Stream<String> broken = disks.stream()
                .filter(disk -> !disk.works())
                .map(disk -> "disk %s of node %s %s"
                        .formatted(
                                disk.number(),
                                disk.node(),
                                disk.state().equals("failed") ? "has failed" : "is failing"));
        Set<String> withRoom = disks.stream()
                .filter(disk -> disk.state().equals("ok"))
                .map(Disk::node)
                .collect(Collectors.toSet());
        String full = disks.stream()
                .filter(disk -> disk.state().equals("full") && !withRoom.contains(disk.node()))
                .map(Disk::node)
                .distinct()
                .collect(Collectors.joining(", "));
        return Stream.concat(broken, full.isEmpty() ? Stream.empty() : Stream.of("nodes with no room: " + full))
                .toList();
    }
}
