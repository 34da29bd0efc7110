package dev.tideline.bench.large;

import dev.tideline.bench.run.Slowdown;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** What befalls one node at some moment of one query. Closing it ends a slowdown, but starts no node again. */
final class Mishap implements AutoCloseable {
    enum Kind {
        NONE,
        SLOW,
        KILLED
    }

    private final Kind kind;
    private final ProcessHandle victim;
    private final double delayMillis;
    private Slowdown slowdown;
    private boolean struck;
    private boolean over;

    Mishap(Kind kind, ProcessHandle victim, double delayMillis) {
        this.kind = kind;
        this.victim = victim;
        this.delayMillis = delayMillis;
    }

    /** To be called as the query is sent. */
    void arm() {
        if (delayMillis == 0) {
            strike();
        } else {
            CompletableFuture.delayedExecutor((long) (delayMillis * 1000), TimeUnit.MICROSECONDS)
                    .execute(this::strike);
        }
    }

    /** Whether the fault came before the query was over. */
    synchronized boolean struck() {
        return struck;
    }

    private synchronized void strike() {
        if (over) {
            return;
        }
        struck = true;
        switch (kind) {
            case NONE -> {}
            case SLOW -> slowdown = new Slowdown(() -> List.of(victim));
            case KILLED -> victim.destroyForcibly();
        }
    }

    @Override
    public synchronized void close() {
        over = true;
        if (slowdown != null) {
            slowdown.close();
        }
        if (struck && kind == Kind.KILLED) {
            victim.onExit().completeOnTimeout(victim, 10, TimeUnit.SECONDS).join();
        }
    }
}
