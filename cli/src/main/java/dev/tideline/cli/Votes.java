package dev.tideline.cli;

import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.SqlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Which voters can vote now, by their own word. One that answers SQL may not, as when its disk is full. */
record Votes(List<Voter> voters) {
    /** @param answered false if it is down or silent */
    record Voter(int number, int sqlPort, boolean answered, boolean able) {}

    static Votes ask(StreamingClient client) throws SQLException {
        List<Voter> voters = new ArrayList<>();
        client.run(
                "SELECT node, port, can_vote FROM system.nodes LEFT JOIN system.activity USING (node)"
                        + " WHERE voter ORDER BY node",
                row -> voters.add(new Voter(
                        Integer.parseInt(row[0]), Integer.parseInt(row[1]), row[2] != null, "t".equals(row[2]))));
        return new Votes(voters);
    }

    /** Whether {@link #ask} failed because the nodes are older than this command, as before an upgrade. */
    static boolean isOfAnEarlierBuild(SQLException failure) {
        return SqlState.UNDEFINED_COLUMN.code().equals(failure.getSQLState());
    }

    /** Whether writes would go on without the node on that port, and so whether it could start again. */
    boolean canSpare(int sqlPort) {
        return voters.stream()
                        .filter(voter -> voter.able() && voter.sqlPort() != sqlPort)
                        .count()
                > LocalCluster.VOTERS / 2;
    }

    List<Voter> unable() {
        return voters.stream().filter(voter -> !voter.able()).toList();
    }
}
