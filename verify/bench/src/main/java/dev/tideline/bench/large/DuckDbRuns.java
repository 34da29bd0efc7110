package dev.tideline.bench.large;

import static java.util.Objects.requireNonNullElse;

import com.sun.management.OperatingSystemMXBean;
import dev.tideline.bench.check.Digest;
import dev.tideline.bench.check.Reference;
import dev.tideline.bench.peers.Peer;
import dev.tideline.bench.run.Cpus;
import dev.tideline.bench.run.Testbed;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import java.lang.management.ManagementFactory;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/** DuckDB as the judge of answers, and as a rival with the nodes' processors and all their memory. */
final class DuckDbRuns {
    private static final long IDLE_MEGABYTES = 2048;

    private final Reference reference;
    private final Testbed testbed;
    private final Map<String, Digest> answers = new HashMap<>();

    DuckDbRuns(Reference reference, Testbed testbed) {
        this.reference = reference;
        this.testbed = testbed;
    }

    void add(Workload workload) throws Exception {
        reference.add(workload);
    }

    /**
     * Untimed, so it may have every processor, and half of the memory that the nodes leave. It gives that back, or on a
     * small machine Linux would have none for the nodes' files.
     */
    Digest answer(Template.Instance query) throws SQLException {
        if (!answers.containsKey(query.sql())) {
            long memory = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getTotalMemorySize();
            long spare =
                    (memory >> 20) - testbed.layout().nodes() * testbed.layout().megabytes();
            allow(Cpus.ALL.numbers().size(), Math.max(IDLE_MEGABYTES, spare / 2));
            runExactly(query);
            allow(Cpus.ALL.numbers().size(), IDLE_MEGABYTES);
        }
        return answers.get(query.sql());
    }

    /** Milliseconds for one run, or NaN if DuckDB fails within these limits. */
    double time(Template.Instance query, boolean isHeavy) throws Exception {
        Testbed.Layout layout = testbed.layout();
        allow(layout.nodes() * layout.cores(), layout.nodes() * layout.megabytes());
        try (var _ = testbed.cpus().occupy()) {
            // Most heavy queries have a few rows and no double sums. Then the run that is timed gives the answer too.
            if (isHeavy && !query.template().kind().equals("delivered")) {
                return runExactly(query);
            }
            try (Connection connection = reference.connect()) {
                long start = System.nanoTime();
                Peer.over(connection).countRows(query.sql());
                return (System.nanoTime() - start) / 1e6;
            }
        } catch (SQLException | IllegalStateException failure) {
            System.out.printf("  DuckDB failed: %.300s%n", requireNonNullElse(failure.getCause(), failure));
            return Double.NaN;
        }
    }

    private void allow(int threads, long megabytes) throws SQLException {
        reference.execute("SET threads = %d; SET memory_limit = '%dMiB'".formatted(threads, megabytes));
    }

    private double runExactly(Template.Instance query) throws SQLException {
        Digest digest = new Digest(query.sql());
        StoredResult stored = StoredResult.of(query);
        if (stored != null) {
            reference.execute(unpartitioned(stored.preparation()));
        }
        long start = System.nanoTime();
        if (stored == null) {
            reference.rows(query.sql(), digest::add);
        } else {
            reference.execute(unpartitioned(query.sql()));
        }
        double millis = (System.nanoTime() - start) / 1e6;
        if (stored != null) {
            reference.rows(stored.checksum(), digest::add);
            reference.execute(stored.removal());
        }
        answers.put(query.sql(), digest);
        return millis;
    }

    private static String unpartitioned(String sql) {
        return sql.replaceAll("PARTITION BY HASH \\(\\w+\\) PARTITIONS \\d+", "");
    }
}
