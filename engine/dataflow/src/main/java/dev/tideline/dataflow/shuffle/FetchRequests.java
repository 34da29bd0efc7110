package dev.tideline.dataflow.shuffle;

import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** This node's requests for held rows that have yet to be answered. Lives on the control thread. */
public final class FetchRequests {
    private final Outbox post;
    private final Map<Long, Consumer<Message.Fetched>> open = new HashMap<>();

    public FetchRequests(Outbox post) {
        this.post = post;
    }

    /** Only the first answer to a request counts. */
    public void receive(Message.Fetched answer) {
        Consumer<Message.Fetched> asker = open.remove(answer.request());
        if (asker != null) {
            asker.accept(answer);
        }
    }

    public Outbox post() {
        return post;
    }

    void send(int holder, Message.Fetch request, Consumer<Message.Fetched> whenAnswered) {
        open.put(request.request(), whenAnswered);
        post.send(holder, request);
    }

    void forget(Message.Fetch request) {
        open.remove(request.request());
    }
}
