package dev.tideline.drill.clients;

import static java.util.stream.Collectors.joining;

import dev.tideline.drill.history.Answer;
import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.Event;
import dev.tideline.drill.history.Recorder;
import dev.tideline.drill.model.Load;
import dev.tideline.drill.model.ModelQuery;
import dev.tideline.drill.model.Row;
import dev.tideline.drill.model.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The operations that go into the history. */
record RecordingClient(Gateways gateways, Recorder recorder) {
    private static final int MOST_ROWS_INSERTED = 100;
    private static final int MOST_ROWS_KEPT = 20;

    /** Small writes are INSERTs, and the others COPYs. */
    Call write(int node, Load load, boolean withLoadId, boolean spoiled) {
        String settings = withLoadId ? "SET tideline.load_id = 'drill-" + load.id() + "'" : "";
        boolean insert = load.size() <= MOST_ROWS_INSERTED;
        List<String> lines = new ArrayList<>(
                load.rows().stream().map(insert ? Row::sql : Row::csv).toList());
        if (spoiled) {
            lines.add(load.id() + ",0,0,0," + (insert ? "NULL,NULL" : ","));
        }
        Call call = insert
                ? gateways.run(
                        node,
                        settings,
                        lines.stream().collect(joining("), (", "INSERT INTO " + load.table() + " VALUES (", ")")),
                        _ -> {})
                : gateways.copy(node, settings, load.table(), String.join("\n", lines) + "\n");
        recorder.add(new Event.Write(call, load, withLoadId, spoiled));
        return call;
    }

    Call read(int node, ModelQuery query, String settings) {
        return read(query, settings, rows -> gateways.run(node, settings, query.sql(), rows));
    }

    /** As the shell does, which carries on through another node. Its runs together must be one answer. */
    Call readAndResume(int node, ModelQuery query, String settings) {
        return read(query, settings, rows -> gateways.runAndResume(node, settings, query.sql(), rows));
    }

    private Call read(ModelQuery query, String settings, Function<Consumer<String[]>, Call> how) {
        List<String> rows = new ArrayList<>();
        Call call = how.apply(values -> rows.add(query.shape().line(rows.size(), values)));
        Answer answer = Answer.of(rows);
        boolean digestSuffices = call.succeeded() && query.shape() != Shape.CENSUS && rows.size() > MOST_ROWS_KEPT;
        recorder.add(new Event.Read(call, query, settings, digestSuffices ? answer.withoutRows() : answer));
        return call;
    }

    Call drop(int node, String table) {
        Call call = gateways.run(node, "DROP TABLE " + table);
        recorder.add(new Event.Drop(call, table));
        return call;
    }

    void countCopies(int node) {
        List<String[]> rows = new ArrayList<>();
        Call call = gateways.run(
                node,
                "",
                "SELECT segment FROM system.replicas GROUP BY table_name, segment HAVING COUNT(DISTINCT node) < 3",
                rows::add);
        recorder.add(new Event.Copies(call, rows.size()));
    }
}
