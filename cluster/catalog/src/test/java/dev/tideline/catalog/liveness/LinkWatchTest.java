package dev.tideline.catalog.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One node among nine, on a simulated clock. */
class LinkWatchTest {
    private static final long TICK_MILLIS = 500;

    private static final class World implements LinkWatch.Network {
        private record Reply(long millis, CompletableFuture<Boolean> future, boolean value) {}

        final LinkWatch watch = new LinkWatch(this);
        final long[] stalledUntil = new long[9];
        final List<List<Integer>> verdicts = new ArrayList<>();
        final SplittableRandom random;
        private final PriorityQueue<Reply> replies = new PriorityQueue<>(Comparator.comparingLong(Reply::millis));
        Set<Integer> lost = Set.of();
        long mostDelayMillis = 5;
        long now;

        World(long seed) {
            random = new SplittableRandom(seed);
        }

        @Override
        public List<Integer> peers() {
            return IntStream.range(1, 9).boxed().toList();
        }

        @Override
        public boolean isUp(int node) {
            return true;
        }

        @Override
        public CompletableFuture<Boolean> probe(int node) {
            return ask(node, lost.contains(node), 10_000);
        }

        @Override
        public CompletableFuture<Boolean> answersOthers(int node) {
            return ask(node, false, 2000);
        }

        @Override
        public void cutFrom(List<Integer> nodes) {
            verdicts.add(nodes);
        }

        private CompletableFuture<Boolean> ask(int node, boolean isLost, long timeoutMillis) {
            long at = Math.max(now, stalledUntil[node]) + random.nextLong(mostDelayMillis);
            boolean inTime = !isLost && at < now + timeoutMillis;
            var reply = new Reply(inTime ? at : now + timeoutMillis, new CompletableFuture<>(), inTime);
            replies.add(reply);
            return reply.future();
        }

        void runFor(long millis) {
            for (long end = now + millis; now < end; now += TICK_MILLIS) {
                while (!replies.isEmpty() && replies.element().millis() <= now) {
                    Reply reply = replies.remove();
                    reply.future().complete(reply.value());
                }
                watch.tick();
                watch.doubtNext();
            }
        }
    }

    @Test
    void cutLinksAreAllNamedWithinTenSecondsAndClearedSoonAfterTheyHeal() {
        for (int seed = 0; seed < 100; seed++) {
            World world = new World(seed);
            world.runFor(world.random.nextInt(8000));
            List<Integer> cut =
                    world.random.ints(3, 1, 9).distinct().sorted().boxed().toList();
            world.lost = Set.copyOf(cut);
            world.runFor(9500);
            assertThat(world.verdicts).as("seed %d", seed).last().isEqualTo(cut);
            world.lost = Set.of();
            world.runFor(2000);
            assertThat(world.verdicts).as("seed %d", seed).last().isEqualTo(List.of());
        }
    }

    @Test
    void anHourOfOverloadAndPausesCutsNoLink() {
        for (int seed = 0; seed < 20; seed++) {
            World world = new World(seed);
            world.mostDelayMillis = 1L + world.random.nextInt(1500);
            for (int second = 0; second < 3600; second++) {
                int node = world.random.nextInt(9);
                world.stalledUntil[node] =
                        Math.max(world.stalledUntil[node], world.now + world.random.nextLong(15_000));
                world.runFor(1000);
            }
            assertThat(world.verdicts).as("seed %d", seed).isEmpty();
        }
    }
}
