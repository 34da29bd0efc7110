package dev.tideline.drill.faults;

import dev.tideline.cli.LocalCluster;
import dev.tideline.drill.clients.DrillWorkload;
import dev.tideline.drill.clients.Observer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** A gateway sleeps between confirming a block's copies and committing it, while every disk that has them is replaced. */
record PausedCommitter(LocalCluster cluster, DrillWorkload workload, Observer observer, Random random) {
    /** Time enough to confirm the copies, and too little to elect a leader. */
    private static final Duration BEFORE_THE_PAUSE = Duration.ofMillis(600);

    void impose() throws IOException, InterruptedException {
        List<Integer> nodes = cluster.inService();
        List<Integer> leader = List.copyOf(observer.nodesWhere(nodes.getFirst(), "leader"));
        List<Integer> followers =
                nodes.stream().filter(node -> !leader.contains(node)).toList();
        int gateway = followers.get(random.nextInt(followers.size()));
        List<Integer> others = nodes.stream().filter(node -> node != gateway).toList();

        workload.commitAfter(gateway, () -> cluster.kill(leader));
        Thread.sleep(BEFORE_THE_PAUSE);
        cluster.process(gateway).ifPresent(Signal.STOP::send);
        try {
            startAndHeal(others);
            for (int node : others) {
                cluster.kill(List.of(node));
                Disks.wipe(cluster.dataDirectory(node));
                startAndHeal(others);
            }
        } finally {
            cluster.process(gateway).ifPresent(Signal.CONTINUE::send);
        }
    }

    private void startAndHeal(List<Integer> nodes) {
        cluster.start(nodes);
        observer.requireWhole(nodes);
    }
}
