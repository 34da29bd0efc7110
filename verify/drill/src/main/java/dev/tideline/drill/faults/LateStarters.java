package dev.tideline.drill.faults;

import dev.tideline.cli.LocalCluster;
import dev.tideline.drill.clients.DrillWorkload;
import dev.tideline.drill.clients.Gateways;
import dev.tideline.drill.clients.Observer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Faults in which the whole cluster stops, and the nodes that start first know too little. The clients keep trying them
 * meanwhile, so a cluster that does not wait for the rest shows it by its answers. The late nodes start when it heals.
 */
record LateStarters(LocalCluster cluster, DrillWorkload workload, Gateways gateways, Observer observer, Random random) {
    private static final Duration LATE = Duration.ofSeconds(25);
    private static final Duration WRITING = Duration.ofSeconds(12);
    private static final Duration REPLACEMENT_LIMIT = Duration.ofMinutes(5);

    /** The first five voters, and a successor for each of four. */
    private static final int NINE = 9;

    void lateHolder() throws IOException, InterruptedException {
        List<Integer> voters = voters();
        int old = voters.get(2);
        int empty = voters.get(3);
        int late = voters.get(4);
        backUp(old);
        voters.subList(0, 2).forEach(node -> cluster.process(node).ifPresent(Signal.STOP::send));
        writeAndKillAll();
        Disks.restore(cluster.dataDirectory(old));
        Disks.wipe(cluster.dataDirectory(empty));
        startEarly(cluster.inService().stream().filter(node -> node != late).toList());
    }

    /** Gives the nodes in service. */
    List<Integer> makeUpNineNodes() {
        while (cluster.inService().size() < NINE) {
            int newcomer = cluster.addNode();
            cluster.start(List.of(newcomer));
            gateways.add(cluster.url(newcomer));
        }
        return cluster.inService();
    }

    void formerVoters() throws IOException, InterruptedException {
        List<Integer> voters = voters();
        int old = voters.get(4);
        backUp(old);
        killUntilReplaced(voters.subList(0, 2));
        killUntilReplaced(voters.subList(2, 4));
        Disks.wipe(cluster.dataDirectory(voters.get(2)));
        Disks.wipe(cluster.dataDirectory(voters.get(3)));
        cluster.start(cluster.inService());
        observer.requireWhole(cluster.inService());
        writeAndKillAll();
        Disks.restore(cluster.dataDirectory(old));
        startEarly(voters);
    }

    private List<Integer> voters() {
        List<Integer> voters = new ArrayList<>(observer.nodesWhere(running().getFirst(), "voter"));
        Collections.shuffle(voters, random);
        return voters;
    }

    private List<Integer> running() {
        return cluster.inService().stream()
                .filter(node -> cluster.process(node).isPresent())
                .toList();
    }

    private void backUp(int node) throws IOException {
        cluster.process(node).ifPresent(Signal.STOP::send);
        Disks.backUp(cluster.dataDirectory(node));
        cluster.process(node).ifPresent(Signal.CONTINUE::send);
    }

    /** Their copies of the data are replaced too, before any more nodes are harmed. */
    private void killUntilReplaced(List<Integer> voters) throws InterruptedException {
        cluster.kill(voters);
        long deadline = System.nanoTime() + REPLACEMENT_LIMIT.toNanos();
        while (!areReplaced(voters)) {
            if (System.nanoTime() - deadline > 0) {
                throw new IllegalStateException("Voters " + voters + " were never replaced.");
            }
            Thread.sleep(500);
        }
        observer.requireWhole(running());
    }

    private boolean areReplaced(List<Integer> voters) {
        Set<Integer> now = observer.nodesWhere(running().getFirst(), "voter");
        return now.size() == LocalCluster.VOTERS && Collections.disjoint(now, voters);
    }

    private void writeAndKillAll() throws InterruptedException {
        Thread.sleep(WRITING);
        workload.rush();
        cluster.kill(cluster.inService());
    }

    private void startEarly(List<Integer> nodes) throws InterruptedException {
        long began = System.nanoTime();
        cluster.start(nodes);
        Thread.sleep(LATE.minusNanos(System.nanoTime() - began));
    }
}
