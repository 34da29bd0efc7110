package dev.tideline.dataflow.health;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import org.jspecify.annotations.Nullable;

/** All that this node has learnt of one other. */
final class PeerState {
    static final long NEVER = Long.MIN_VALUE / 2;

    /** A node that has not been pinged for so long is no longer watched, and a probe that old may have been lost. */
    static final long PING_LIFE = 200 * MILLISECOND;

    final int node;
    long messagesHeard;
    long pingedAt = NEVER;
    long latestPingAnswered = NEVER;
    long unansweredSince = NEVER;
    long dialledAt = NEVER;
    long longSilenceEndedAt = NEVER;

    /** Null until it is first watched. */
    @Nullable
    Stutter stutter;

    boolean down;

    /** Others have redone its work. It stays so until it answers a probe promptly, after {@link #slowUntil}. */
    boolean slow;

    int strikes;
    long slowUntil = NEVER;
    boolean probing;
    boolean awaitingProbe;
    long probedAt;
    long askedAboutAt;

    PeerState(int node) {
        this.node = node;
    }

    /** For how long a ping has gone unanswered. */
    long silence(long now) {
        return isAwaited() ? now - unansweredSince : 0;
    }

    boolean isAwaited() {
        return unansweredSince != NEVER;
    }

    boolean isSuspect() {
        return down || slow;
    }

    boolean hasPaused() {
        return stutter != null && stutter.hasPaused();
    }

    boolean isWatched(long now) {
        return stutter != null && now - pingedAt < PING_LIFE;
    }
}
