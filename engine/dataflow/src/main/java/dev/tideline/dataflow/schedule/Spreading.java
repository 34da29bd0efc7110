package dev.tideline.dataflow.schedule;

import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the first messages of a job whose broadcast rows are large. A coordinator that sent each of n nodes a copy would
 * keep them all waiting for its one core. So it sends √n, and those nodes pass them on. Whoever is left out by a node that
 * fails is found, and sent its own copy, just as after any lost message.
 */
public final class Spreading {
    /** Through TLS on one core. Only patience depends on it. */
    private static final long NANOS_PER_BYTE = 4;

    private final Outbox post;
    private final byte[] definition;
    private final List<Message.Spread.Parcel> parcels = new ArrayList<>();

    Spreading(Outbox post, byte[] definition) {
        this.post = post;
        this.definition = definition;
    }

    /** A smaller one is not worth a hop. */
    static boolean suits(byte[] definition, Host host) {
        return Cells.count(host.nodeCount()) > 1
                && definition.length > host.sizes().mostBytesUnasked() / 16;
    }

    /** At most how long it takes to get a definition to a cell's worth of nodes. */
    static long nanosToSend(byte[] definition) {
        return definition.length * NANOS_PER_BYTE * Cells.NODES_PER_CELL;
    }

    /** Sends the parcels after the first, which is this node's own. */
    public static void passOn(Outbox post, Message.Spread spread) {
        spread.parcels().stream()
                .skip(1)
                .forEach(parcel -> post.send(parcel.node(), new Message.Spread(spread.definition(), List.of(parcel))));
    }

    /** @param message without its definition */
    void add(int node, Message message) {
        parcels.add(new Message.Spread.Parcel(node, Outbox.MESSAGES.encode(message)));
    }

    void send() {
        int group = (int) Math.ceil(Math.sqrt(parcels.size()));
        for (int from = 0; from < parcels.size(); from += group) {
            List<Message.Spread.Parcel> some =
                    List.copyOf(parcels.subList(from, Math.min(parcels.size(), from + group)));
            post.send(some.getFirst().node(), new Message.Spread(definition, some));
        }
    }
}
