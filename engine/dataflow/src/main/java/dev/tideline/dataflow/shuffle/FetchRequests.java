package dev.tideline.dataflow.shuffle;

import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** This node's requests for held rows that have yet to be answered. Lives on the control thread. */
public final class FetchRequests {
    private record Asker(Consumer<Message.Fetched> whenAnswered, Runnable whenQueued) {}

    private final Outbox post;
    private final Supplier<Tempo> tempo;
    private final LinkProbes links;
    private final Map<Long, Asker> open = new HashMap<>();

    public FetchRequests(Outbox post, Supplier<Tempo> tempo) {
        this.tempo = tempo;
        this.post = post;
        this.links = new LinkProbes(post);
    }

    /** Only the first answer to a request counts. */
    public void receive(Message.Fetched answer) {
        if (open.remove(answer.request()) instanceof Asker asker) {
            asker.whenAnswered().accept(answer);
        }
    }

    public void receive(Message.Queued news) {
        if (open.get(news.request()) instanceof Asker asker) {
            asker.whenQueued().run();
        }
    }

    public Outbox post() {
        return post;
    }

    public LinkProbes links() {
        return links;
    }

    void send(int holder, Message.Fetch request, Consumer<Message.Fetched> whenAnswered, Runnable whenQueued) {
        open.put(request.request(), new Asker(whenAnswered, whenQueued));
        post.send(holder, request);
    }

    Tempo tempo() {
        return tempo.get();
    }

    void forget(Message.Fetch request) {
        open.remove(request.request());
    }
}
