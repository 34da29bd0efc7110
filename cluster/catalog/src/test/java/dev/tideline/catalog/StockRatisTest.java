package dev.tideline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.ReplicationLevel;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.retry.RetryPolicies;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Why there is a fence: Ratis as it comes, put through the first story of {@link RestartTest}. */
class StockRatisTest {
    @TempDir
    Path directory;

    private final List<RaftPeer> peers = IntStream.range(0, 5)
            .mapToObj(node -> RaftPeer.newBuilder()
                    .setId("stock" + node)
                    .setAddress(FreePorts.address().toString())
                    .build())
            .toList();
    private final RaftGroup group = RaftGroup.valueOf(RaftGroupId.randomId(), peers);
    private final Map<Integer, RaftServer> servers = new TreeMap<>();

    @Test
    void losesAnAcknowledgedWriteWhenOneVoterComesBackWithAnOldDisk() throws IOException {
        start(0, 1, 2, 3, 4);
        write("before", ReplicationLevel.ALL_COMMITTED);
        stop(2, 3, 4);
        CatalogCluster.copyTree(directory.resolve("2"), directory.resolve("old"));
        start(2);
        assertThat(write("acknowledged", ReplicationLevel.MAJORITY)).isEqualTo("[before, acknowledged]");
        stop(0, 1, 2);

        CatalogCluster.copyTree(directory.resolve("old"), directory.resolve("2"));
        start(2, 3, 4);

        assertThat(write("after", ReplicationLevel.MAJORITY)).isEqualTo("[before, after]");
    }

    /** Gives all that has been written, in the leader's view. */
    private String write(String text, ReplicationLevel level) throws IOException {
        try (RaftClient client = RaftClient.newBuilder()
                .setRaftGroup(group)
                .setProperties(new RaftProperties())
                .setRetryPolicy(RetryPolicies.retryForeverWithSleep(TimeDuration.valueOf(100, TimeUnit.MILLISECONDS)))
                .build()) {
            RaftClientReply reply = client.io().send(Message.valueOf(text));
            client.io().watch(reply.getLogIndex(), level);
            return reply.getMessage().getContent().toStringUtf8();
        }
    }

    private void start(int... nodes) throws IOException {
        for (int node : nodes) {
            var properties = new RaftProperties();
            String[] address = peers.get(node).getAddress().split(":");
            // The port is free only on this host, and Ratis ends the process if it cannot listen.
            GrpcConfigKeys.Server.setHost(properties, address[0]);
            GrpcConfigKeys.Server.setPort(properties, Integer.parseInt(address[1]));
            RaftServerConfigKeys.setStorageDir(
                    properties, List.of(directory.resolve("" + node).toFile()));
            RaftServer server = RaftServer.newBuilder()
                    .setServerId(peers.get(node).getId())
                    .setGroup(group)
                    .setStateMachine(new Writes())
                    .setProperties(properties)
                    .setOption(RaftStorage.StartupOption.RECOVER)
                    .build();
            server.start();
            servers.put(node, server);
        }
    }

    private void stop(int... nodes) throws IOException {
        for (int node : nodes) {
            servers.remove(node).close();
        }
    }

    @AfterEach
    void stopTheRest() throws IOException {
        for (int node : new ArrayList<>(servers.keySet())) {
            stop(node);
        }
    }

    private static final class Writes extends BaseStateMachine {
        private final List<String> texts = new CopyOnWriteArrayList<>();

        @Override
        public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
            var entry = transaction.getLogEntry();
            texts.add(entry.getStateMachineLogEntry().getLogData().toStringUtf8());
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
            return CompletableFuture.completedFuture(Message.valueOf(texts.toString()));
        }
    }
}
