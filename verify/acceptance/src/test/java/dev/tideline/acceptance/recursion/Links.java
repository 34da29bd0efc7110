package dev.tideline.acceptance.recursion;

import dev.tideline.cli.Loader;
import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A random graph with ten edges from each vertex, stored in no useful order, and a separate chain. */
record Links(int vertices) {
    static final int PARTITIONS = 800;
    static final int DEGREE = 10;
    static final int CHAIN_HOPS = 100_000;
    static final String CREATE = """
            CREATE TABLE links (src INTEGER NOT NULL, dst INTEGER NOT NULL, kind INTEGER NOT NULL)
            PARTITION BY HASH (src) PARTITIONS %d""".formatted(PARTITIONS);

    /** Only the chain's edges are of this kind. */
    static final int CHAIN_KIND = 5;

    private static final long PRIME = 1_000_003;
    private static final int BATCH_ROWS = 1 << 16;

    static String reach(int start, String condition) {
        return "WITH RECURSIVE r(n) AS (SELECT %d UNION SELECT dst FROM r JOIN links ON src = n WHERE %s) SELECT n FROM r"
                .formatted(start, condition);
    }

    /** A share through each gateway. */
    void load(List<String> urls) {
        long edges = (long) vertices * DEGREE + CHAIN_HOPS;
        IntStream.range(0, urls.size()).parallel().forEach(share -> {
            long end = edges * (share + 1) / urls.size();
            try {
                new Loader(urls.get(share)).load("links", out -> {
                    for (long from = edges * share / urls.size(); from < end; from += BATCH_ROWS) {
                        out.accept(batch(from, (int) Math.min(BATCH_ROWS, end - from)));
                    }
                });
            } catch (SQLException failure) {
                throw new IllegalStateException(failure);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }

    /** The chain's vertices are scattered among the others' numbers, so that no statistics set them apart. */
    int chainVertex(int hop) {
        return (int) (2 * (hop * PRIME % vertices) + 1);
    }

    BitSet chain() {
        BitSet chain = new BitSet();
        IntStream.rangeClosed(0, CHAIN_HOPS).forEach(hop -> chain.set(chainVertex(hop)));
        return chain;
    }

    BitSet reachable() {
        return reachable(Set.of());
    }

    /** A plain breadth-first search from vertex 0, without the edges of some partitions. */
    BitSet reachable(Set<Integer> lost) {
        BitSet seen = new BitSet();
        int[] queue = new int[vertices];
        seen.set(0);
        for (int next = 0, end = 1; next < end; next++) {
            if (lost.contains(partition(queue[next]))) {
                continue;
            }
            for (int edge = 0; edge < DEGREE; edge++) {
                int target = target(queue[next], edge);
                if (!seen.get(target)) {
                    seen.set(target);
                    queue[end++] = target;
                }
            }
        }
        return seen;
    }

    private static int partition(long source) {
        return RowHash.partition(RowHash.of(List.of(new LongVector(new long[] {source}, null, 1)), 1)[0], PARTITIONS);
    }

    private int target(int source, long edge) {
        return 2 * Math.floorMod(RowHash.mix((long) source * DEGREE + edge + 1), vertices);
    }

    private Batch batch(long from, int count) {
        long[] sources = new long[count];
        long[] targets = new long[count];
        long[] kinds = new long[count];
        for (int row = 0; row < count; row++) {
            long round = (from + row) / vertices;
            int index = (int) ((from + row) % vertices);
            sources[row] = round < DEGREE ? 2 * (index * PRIME % vertices) : chainVertex(index);
            targets[row] = round < DEGREE ? target((int) sources[row], round) : chainVertex(index + 1);
            kinds[row] = round < DEGREE ? 2 * round : CHAIN_KIND;
        }
        return new Batch(
                count,
                List.of(
                        new LongVector(sources, null, count),
                        new LongVector(targets, null, count),
                        new LongVector(kinds, null, count)));
    }
}
