package dev.tideline.catalog.state;

import dev.tideline.columns.table.MessageTarget;
import dev.tideline.columns.table.Table;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a source reads, and where it puts it.
 *
 * @param rejects takes the bad messages. Without it, one stops the source.
 * @param timeZone of the times that messages give without one
 * @param readers how many nodes share its partitions
 */
public record SourceDefinition(
        long connection,
        String topic,
        List<MessageTarget> targets,
        MessageTarget.Tombstones tombstones,
        Optional<MessageTarget> rejects,
        String timeZone,
        int readers) {
    public static final int MOST_READERS = 16;

    public Stream<Long> tables() {
        return allTargets().map(MessageTarget::table);
    }

    boolean fills(Table table, int ordinal) {
        return allTargets()
                .filter(target -> target.table() == table.id())
                .flatMap(target -> target.fields().stream())
                .anyMatch(field -> MessageTarget.ordinalNow(field.column(), table) == ordinal);
    }

    private Stream<MessageTarget> allTargets() {
        return Stream.concat(targets.stream(), rejects.stream());
    }
}
