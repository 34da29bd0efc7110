package dev.tideline.catalog.state;

import java.util.Map;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * How far a topic has been read.
 *
 * @param topicId tells it from any later topic of its name. Empty for brokers older than Kafka 2.8, which have none.
 * @param positions by partition. One that has none was added later, and is read from its very beginning.
 */
public record TopicOffsets(String topicId, Map<Integer, Position> positions) {
    /**
     * The next message to read.
     *
     * @param epoch the leader's who wrote the one before, by which Kafka can tell that it has since lost that one; or negative
     */
    public record Position(long offset, int epoch) {
        public static Position at(long offset) {
            return new Position(offset, -1);
        }
    }

    public TopicOffsets {
        positions = sorted(positions);
    }

    public Position of(int partition) {
        return positions.getOrDefault(partition, Position.at(0));
    }

    TopicOffsets with(int partition, Position position) {
        return new TopicOffsets(topicId, sorted(positions).plus(partition, position));
    }

    private static PSortedMap<Integer, Position> sorted(Map<Integer, Position> map) {
        return map instanceof PSortedMap<Integer, Position> sorted ? sorted : TreePMap.from(map);
    }
}
