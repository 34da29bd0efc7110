package dev.tideline.server.gateway;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.KafkaConnection;
import dev.tideline.catalog.state.SourceChange;
import dev.tideline.catalog.state.Sources;
import dev.tideline.server.kafka.ClientSettings;
import dev.tideline.sql.ConnectionStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs the statements about connections. The catalog's rules check the rights. */
record ConnectionChanges(WriteStatement write) {
    /** Returns the command tag. */
    String run(ConnectionStatement statement) {
        Sources all = write.view().state().sources();
        String tag = switch (statement) {
            case ConnectionStatement.Define define
            when define.isNew() -> {
                KafkaConnection blank = new KafkaConnection(0, define.name(), List.of(), Map.of(), List.of());
                step(new SourceChange.CreateConnection(changed(blank, define)));
                yield "CREATE CONNECTION";
            }
            case ConnectionStatement.Define define -> {
                KafkaConnection old = all.connection(define.name());
                step(new SourceChange.AlterConnection(changed(old, define), old));
                yield "ALTER CONNECTION";
            }
            case ConnectionStatement.Drop(String name, boolean ifExists) -> {
                if (!ifExists || all.findConnection(name).isPresent()) {
                    step(new SourceChange.DropConnection(all.connection(name).id()));
                }
                yield "DROP CONNECTION";
            }
            case ConnectionStatement.Grant(String name, List<String> grantees, boolean granted) -> {
                step(new SourceChange.GrantConnection(
                        all.connection(name).id(),
                        grantees.stream().map(write.view().names()::grantee).toList(),
                        granted));
                yield granted ? "GRANT" : "REVOKE";
            }
        };
        write.endSteps();
        return tag;
    }

    private void step(SourceChange change) {
        write.step(new Command.ChangeSources(change));
    }

    private static KafkaConnection changed(KafkaConnection old, ConnectionStatement.Define define) {
        Map<String, String> options = new HashMap<>(old.options());
        options.putAll(define.options());
        options.values().removeIf(String::isEmpty);
        List<String> brokers = define.brokers()
                .map(listed ->
                        Stream.of(listed.split(",", -1)).map(String::strip).toList())
                .orElse(old.brokers());
        KafkaConnection connection = new KafkaConnection(old.id(), old.name(), brokers, options, List.of());
        ClientSettings.check(connection);
        return connection;
    }
}
