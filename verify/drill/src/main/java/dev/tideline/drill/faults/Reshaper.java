package dev.tideline.drill.faults;

import dev.tideline.cli.LocalCluster;
import dev.tideline.drill.clients.Gateways;
import dev.tideline.drill.clients.Observer;
import dev.tideline.drill.history.Call;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Does what an operator does to replace a machine: adds one node, drains another, and then throws that one away. */
record Reshaper(LocalCluster cluster, Gateways gateways, Observer observer, int leaver, int newcomer) {
    private static final Duration DRAIN_LIMIT = Duration.ofMinutes(5);

    /** Returns as soon as the newcomer serves and the drain has begun, so that data is on the move. */
    static Reshaper begin(LocalCluster cluster, Gateways gateways, int leaver) {
        int newcomer = cluster.addNode();
        cluster.start(List.of(newcomer));
        gateways.add(cluster.url(newcomer));
        Call drain = gateways.run(newcomer, "ALTER NODE " + leaver + " DRAIN");
        if (!drain.succeeded()) {
            throw new IllegalStateException("A whole cluster would not drain node " + leaver + ": " + drain.message());
        }
        return new Reshaper(cluster, gateways, new Observer(gateways), leaver, newcomer);
    }

    /** The leaver's clients move to the newcomer. False if the drain never ends. */
    boolean awaitDrained() throws InterruptedException {
        long deadline = System.nanoTime() + DRAIN_LIMIT.toNanos();
        gateways.redirect(leaver, newcomer);
        while (!observer.nodesWhere(newcomer, "duty = 'drained'").contains(leaver)) {
            if (System.nanoTime() - deadline > 0) {
                return false;
            }
            Thread.sleep(100);
        }
        return true;
    }

    /** Takes the cluster at its word. */
    void destroyLeaver() throws IOException {
        cluster.kill(List.of(leaver));
        cluster.retire(leaver);
        Disks.wipe(cluster.dataDirectory(leaver));
    }
}
