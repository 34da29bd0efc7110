package dev.tideline.bench.run;

import dev.tideline.bench.workload.Template;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Analysts, each of whom starts a query as soon as their last has ended. They spread over the gateways. */
public record Clients(int count, List<String> gateways) {
    public interface OnError {
        void handle(Template.Instance query, SQLException failure) throws SQLException;
    }

    /** Runs SET statements. A build too old to know {@code tideline.reuse} reuses nothing, so it may refuse that one. */
    public static void configure(StreamingClient client, String settings) throws SQLException {
        for (String setting : settings.split("; ", -1)) {
            try {
                client.run(setting);
            } catch (SQLException refusal) {
                if (!setting.equals(Condition.REUSE_OFF) || !"42704".equals(refusal.getSQLState())) {
                    throw refusal;
                }
            }
        }
    }

    static void giveUp(Template.Instance query, SQLException failure) throws SQLException {
        throw new SQLException(query.template().name() + ": " + failure.getMessage(), failure);
    }

    public List<Timing> run(List<Template.Instance> queries, String settings) {
        return run(queries, settings, Clients::giveUp);
    }

    public List<Timing> run(List<Template.Instance> queries, String settings, OnError onError) {
        Queue<Template.Instance> waiting = new ConcurrentLinkedQueue<>(queries);
        List<Callable<List<Timing>>> clients = new ArrayList<>();
        for (int number = 0; number < count; number++) {
            String url = gateways.get(number % gateways.size());
            clients.add(() -> {
                List<Timing> timings = new ArrayList<>();
                try (StreamingClient client = new StreamingClient(url)) {
                    configure(client, settings);
                    for (var query = waiting.poll(); query != null; query = waiting.poll()) {
                        try {
                            timings.add(Timing.of(query, client::run));
                        } catch (SQLException failure) {
                            onError.handle(query, failure);
                        }
                    }
                }
                return timings;
            });
        }
        return Parallel.all(clients).stream().flatMap(List::stream).toList();
    }
}
