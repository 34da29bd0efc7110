package dev.tideline.dataflow.protocol;

import dev.tideline.columns.Heap;
import dev.tideline.columns.wire.Codec;
import dev.tideline.dataflow.host.Host;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Sends messages from any thread. Those to this node itself skip the encoding.
 *
 * @param abort fails a query, on the control thread and before anything else is decided there
 */
public record Outbox(Host host, Consumer<Message> ownInbox, BiConsumer<QueryId, Throwable> abort) {
    public static final Codec<Message> MESSAGES = Codec.of(Message.class);
    public static final Codec<Job> JOBS = Codec.of(Job.class);

    public void send(int node, Message message) {
        if (node == host.self()) {
            host.control(() -> ownInbox.accept(message));
        } else {
            dev.tideline.dataflow.host.Lab.message('S', node, message, 0, 0);
            host.send(node, MESSAGES.encode(message));
        }
    }

    public void sendRows(int node, Message.Fetched rows) {
        if (node == host.self()) {
            send(node, rows);
        } else {
            host.sendRows(node, MESSAGES.encode(rows));
        }
    }

    /** For news that nobody is waiting for. It rides with the next message to that node, if there is one in time. */
    public void sendWithin(long waitNanos, int node, Message message) {
        if (node == host.self() || waitNanos == 0) {
            send(node, message);
        } else {
            host.sendWithin(waitNanos, node, MESSAGES.encode(message));
        }
    }

    public void reply(Message.ToCoordinator message) {
        send(message.job().coordinator(), message);
    }

    /** Runs a decision now, on the control thread. Half of one could count a split and lose its rows, so if it throws, its query fails. */
    public void decide(QueryId query, Runnable decision) {
        try {
            decision.run();
        } catch (OutOfMemoryError failure) {
            abort.accept(query, Heap.survive(failure));
        } catch (RuntimeException | Error failure) {
            abort.accept(query, failure);
        }
    }

    /** Likewise from any thread, once the control thread is free. */
    public void decideSoon(QueryId query, Runnable decision) {
        host.control(() -> decide(query, decision));
    }

    public void decideAfter(long delayNanos, QueryId query, Runnable decision) {
        host.controlAfter(delayNanos, () -> decide(query, decision));
    }
}
