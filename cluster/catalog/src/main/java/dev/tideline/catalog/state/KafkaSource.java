package dev.tideline.catalog.state;

/**
 * A topic that the cluster reads into tables, with its owner's rights.
 *
 * @param generation rises with every change but reading on, so that no reader commits what it read under an older one
 * @param messages how many it has taken, counting those that it has rejected
 */
public record KafkaSource(
        long id,
        String name,
        long owner,
        SourceDefinition definition,
        boolean isPaused,
        long generation,
        TopicOffsets offsets,
        long messages,
        long rejected) {
    KafkaSource withOwner(long other) {
        return new KafkaSource(id, name, other, definition, isPaused, generation + 1, offsets, messages, rejected);
    }

    KafkaSource withDefinition(SourceDefinition other) {
        return new KafkaSource(id, name, owner, other, isPaused, generation + 1, offsets, messages, rejected);
    }

    KafkaSource withPaused(boolean paused) {
        return new KafkaSource(id, name, owner, definition, paused, generation + 1, offsets, messages, rejected);
    }

    KafkaSource withOffsets(TopicOffsets other) {
        return new KafkaSource(id, name, owner, definition, isPaused, generation + 1, other, messages, rejected);
    }

    KafkaSource afterReading(TopicOffsets further, long taken, long bad) {
        return new KafkaSource(
                id, name, owner, definition, isPaused, generation, further, messages + taken, rejected + bad);
    }

    @Override
    public String toString() {
        return "source " + name;
    }
}
