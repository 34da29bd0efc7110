package dev.tideline.catalog.raft;

import dev.tideline.catalog.fence.Position;
import dev.tideline.transport.Address;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** Between Ratis's names for things and ours. */
final class RaftPeers {
    static final RaftGroupId GROUP = RaftGroupId.valueOf(new UUID(0, 1));

    private RaftPeers() {}

    static RaftPeerId id(int node) {
        return RaftPeerId.valueOf(Integer.toString(node));
    }

    static int node(RaftPeerId id) {
        return Integer.parseInt(id.toString());
    }

    static int node(ByteString id) {
        return Integer.parseInt(id.toStringUtf8());
    }

    static RaftPeer peer(int node, Address address) {
        return RaftPeer.newBuilder()
                .setId(id(node))
                .setAddress(address.toString())
                .build();
    }

    static RaftGroup founding(List<Address> founders) {
        return RaftGroup.valueOf(
                GROUP,
                IntStream.range(0, founders.size())
                        .mapToObj(node -> peer(node, founders.get(node)))
                        .toList());
    }

    static Map<Integer, Address> addresses(Collection<RaftPeer> peers) {
        Map<Integer, Address> addresses = new TreeMap<>();
        peers.forEach(peer -> addresses.put(node(peer.getId()), Address.parse(peer.getAddress())));
        return addresses;
    }

    /** Ratis has several ways to say that a log is empty; terms start at 1. */
    static Position position(TermIndex last) {
        return last == null || last.getTerm() <= 0 ? Position.EMPTY : new Position(last.getTerm(), last.getIndex());
    }
}
