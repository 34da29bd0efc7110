package dev.tideline.transport;

/**
 * What a node has sent to and received from others since it started, both ways together.
 *
 * @param connections those open now, in all lanes
 */
public record Traffic(long messages, long bytes, int connections) {
    public Traffic since(Traffic earlier) {
        return new Traffic(messages - earlier.messages, bytes - earlier.bytes, connections);
    }
}
