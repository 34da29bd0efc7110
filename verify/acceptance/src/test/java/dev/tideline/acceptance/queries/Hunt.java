package dev.tideline.acceptance.queries;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** Examines a range of seeds. Each thousand of them has a world of its own, and a few worlds are in use at once. */
record Hunt(String postgresUrl, List<String> nodeUrls, int threads, Tally tally) {
    static final int SEEDS_PER_WORLD = 1000;

    private static final int WORLDS_AT_ONCE = 3;
    private static final int SEEDS_BETWEEN_CENSUSES = 500;

    void run(long firstSeed, long count) throws Exception {
        Census census = new Census(nodeUrls.getFirst(), tally);
        long end = firstSeed + count;
        AtomicLong worlds = new AtomicLong(firstSeed / SEEDS_PER_WORLD);
        int lanes = (int) Math.min(WORLDS_AT_ONCE, (end - 1) / SEEDS_PER_WORLD - worlds.get() + 1);
        inParallel(lanes, () -> {
            for (long number; (number = worlds.getAndIncrement()) * SEEDS_PER_WORLD < end; ) {
                long from = Math.max(firstSeed, number * SEEDS_PER_WORLD);
                explore(
                        new World(number),
                        from,
                        Math.min(end, (number + 1) * SEEDS_PER_WORLD),
                        Math.max(1, threads / lanes),
                        census);
            }
            return null;
        });
        census.take();
    }

    private void explore(World world, long from, long to, int threads, Census census) throws Exception {
        try (Examiner builder = new Examiner(postgresUrl, nodeUrls, tally)) {
            builder.build(world);
            AtomicLong seeds = new AtomicLong(from);
            inParallel(threads, () -> {
                try (Examiner examiner = new Examiner(postgresUrl, nodeUrls, tally)) {
                    for (long seed; (seed = seeds.getAndIncrement()) < to; ) {
                        examiner.examine(seed, new Questions(seed, world).next());
                        if (seed % SEEDS_BETWEEN_CENSUSES == 0) {
                            census.take();
                        }
                    }
                }
                return null;
            });
            builder.drop(world);
            System.out.printf("%,d queries, %d mismatches%n", tally.of("queries"), tally.mismatches.size());
        }
    }

    private static void inParallel(int threads, Callable<Void> work) throws Exception {
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            for (Future<Void> outcome : pool.invokeAll(Collections.nCopies(threads, work))) {
                outcome.get();
            }
        }
    }
}
