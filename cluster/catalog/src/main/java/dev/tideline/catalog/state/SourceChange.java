package dev.tideline.catalog.state;

import java.util.List;

/** A change to the {@link Sources}. {@link SourceRules} has the rules. */
public sealed interface SourceChange {
    /** The catalog gives it its id. */
    record CreateConnection(KafkaConnection connection) implements SourceChange {}

    /** Takes only its brokers and its options. The basis is what its statement found, and took the other options from. */
    record AlterConnection(KafkaConnection connection, KafkaConnection basis) implements SourceChange {}

    record DropConnection(long connection) implements SourceChange {}

    /** A revocation, unless {@code granted}. */
    record GrantConnection(long connection, List<Long> grantees, boolean granted) implements SourceChange {}

    record CreateSource(String name, SourceDefinition definition, TopicOffsets start) implements SourceChange {}

    /** It keeps its offsets. */
    record Redefine(long source, SourceDefinition definition) implements SourceChange {}

    record SetPaused(long source, boolean isPaused) implements SourceChange {}

    /** Only forwards. */
    record Skip(long source, int partition, long offset) implements SourceChange {}

    /** Refused unless the source is paused, and has that generation still. */
    record Restart(long source, long generation, TopicOffsets start) implements SourceChange {}

    record GiveSource(long source, long owner) implements SourceChange {}

    record DropSource(long source) implements SourceChange {}
}
