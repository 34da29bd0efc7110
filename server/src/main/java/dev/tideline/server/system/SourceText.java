package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.KafkaSource;
import dev.tideline.catalog.state.SourceDefinition;
import dev.tideline.columns.table.MessageTarget;
import dev.tideline.columns.table.MessageTarget.Origin;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.function.QuotingFunctions;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** The statement that defines a source as it is, with today's names. */
final class SourceText {
    private SourceText() {}

    static String of(KafkaSource source, CatalogState state) {
        SourceDefinition definition = source.definition();
        StringJoiner text = new StringJoiner(" ");
        text.add("CREATE OR REPLACE SOURCE %s FROM CONNECTION %s TOPIC %s"
                .formatted(
                        QuotingFunctions.name(source.name()),
                        QuotingFunctions.name(state.sources()
                                .connection(definition.connection())
                                .name()),
                        QuotingFunctions.literal(definition.topic())));
        definition.targets().forEach(target -> text.add(into(target, tableOf(target, state))));
        if (definition.tombstones() != MessageTarget.Tombstones.REFUSE) {
            text.add("ON TOMBSTONE " + definition.tombstones());
        }
        definition.rejects().ifPresent(rejects -> text.add("REJECTS INTO " + nameOf(tableOf(rejects, state))));
        if (definition.readers() > 1) {
            text.add("READERS " + definition.readers());
        }
        return text.toString();
    }

    private static String into(MessageTarget target, Table table) {
        String columns = target.fields().stream()
                .filter(field -> MessageTarget.ordinalNow(field.column(), table) >= 0)
                .map(field -> {
                    String name = nameNow(field.column(), table);
                    return QuotingFunctions.name(name) + from(field.origin(), name);
                })
                .collect(Collectors.joining(", "));
        String version = target.keep() == MessageTarget.Keep.GREATEST
                ? " " + QuotingFunctions.name(nameNow(target.version(), table))
                : "";
        return "INTO %s (%s) KEEP %s%s".formatted(nameOf(table), columns, target.keep(), version);
    }

    private static String from(Origin origin, String column) {
        String epoch = origin.epochMicros() == 0
                ? ""
                : origin.epochMicros() == 1
                        ? " EPOCH MICROSECONDS"
                        : origin.epochMicros() == 1000 ? " EPOCH MILLISECONDS" : " EPOCH SECONDS";
        if (origin.path().isEmpty()) {
            return " FROM " + origin.part();
        }
        if (origin.part() == MessageTarget.Part.NAMED) {
            return (origin.path().equals(List.of(column))
                            ? ""
                            : " FROM "
                                    + QuotingFunctions.delimited(origin.path().getFirst()))
                    + epoch;
        }
        return origin.path().stream()
                .map(QuotingFunctions::literal)
                .collect(Collectors.joining(" -> ", " FROM ", epoch));
    }

    private static String nameNow(int column, Table table) {
        int now = MessageTarget.ordinalNow(column, table);
        return table.column(now < 0 ? column : now).name();
    }

    private static Table tableOf(MessageTarget target, CatalogState state) {
        return state.table(target.table()).orElseThrow().table();
    }

    private static String nameOf(Table table) {
        RelationName name = RelationName.of(table.name());
        return QuotingFunctions.name(name.schema()) + "." + QuotingFunctions.name(name.name());
    }
}
