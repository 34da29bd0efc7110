package dev.tideline.dataflow.protocol;

import dev.tideline.columns.wire.Codec;
import dev.tideline.dataflow.host.Host;
import java.util.function.Consumer;

/** Sends messages from any thread. Those to this node itself skip the encoding. */
public record Outbox(Host host, Consumer<Message> ownInbox) {
    public static final Codec<Message> MESSAGES = Codec.of(Message.class);
    public static final Codec<Job> JOBS = Codec.of(Job.class);

    public void send(int node, Message message) {
        if (node == host.self()) {
            host.control(() -> ownInbox.accept(message));
        } else {
            host.send(node, MESSAGES.encode(message));
        }
    }

    public void reply(Message.ToCoordinator message) {
        send(message.job().coordinator(), message);
    }
}
