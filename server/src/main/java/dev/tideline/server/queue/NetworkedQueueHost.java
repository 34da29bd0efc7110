package dev.tideline.server.queue;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.wire.Codec;
import dev.tideline.server.queue.GatewayReports.Presence;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The queue's host on a real node. */
record NetworkedQueueHost(Catalog catalog, Transport transport) implements QueueHost {
    static final Channel CHANNEL = Channel.urgent(41);
    static final Codec<Note> NOTES = Codec.of(Note.class);

    @Override
    public int self() {
        return catalog.self();
    }

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public long lagNanos() {
        return transport.lag().meanNanos();
    }

    @Override
    public long usualLagNanos() {
        return transport.lag().usualNanos();
    }

    @Override
    public void after(long nanos, Runnable task) {
        if (nanos == 0) {
            transport.execute(task);
        } else {
            Future<?> _ = transport.loop().schedule(task, nanos, TimeUnit.NANOSECONDS);
        }
    }

    @Override
    public int nodeCount() {
        return catalog.local().members().size();
    }

    @Override
    public Users limits() {
        return catalog.local().users();
    }

    /**
     * The last three voters, up or not, so that false news of a death never splits the gateways between controllers. If all
     * three are down, so is the catalog. The first node that is up then stands in, for queries that have their snapshots.
     */
    @Override
    public List<Integer> controllers() {
        List<Member> members = catalog.local().members();
        List<Integer> voters = members.reversed().stream()
                .filter(Member::voter)
                .map(Member::number)
                .limit(CONTROLLER_COUNT)
                .toList();
        if (voters.stream().anyMatch(catalog::isUp)) {
            return voters;
        }
        int standIn = members.stream()
                .map(Member::number)
                .filter(catalog::isUp)
                .findFirst()
                .orElse(self());
        return Stream.concat(voters.stream(), Stream.of(standIn)).distinct().toList();
    }

    /** A slow one would always answer last, and is left out. */
    @Override
    public List<Integer> promptControllers() {
        List<Integer> all = controllers();
        List<Integer> prompt =
                all.stream().filter(node -> !catalog.isSlow(node)).toList();
        return prompt.stream().anyMatch(catalog::isUp) ? prompt : all;
    }

    @Override
    public Presence presence(int node) {
        if (node == self()) {
            return Presence.UP;
        }
        if (transport.wasRefusedBy(node, CHANNEL)) {
            return Presence.GONE;
        }
        return catalog.isUp(node) ? Presence.UP : Presence.DOWN;
    }

    @Override
    public boolean isCutOff(int node) {
        return catalog.health().isCutOff(node);
    }

    @Override
    public void send(int node, Note note) {
        transport.send(node, CHANNEL, NOTES.encode(note));
    }
}
