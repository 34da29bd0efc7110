package dev.tideline.acceptance.interleaving;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.acceptance.interleaving.RandomChanges.Step;
import dev.tideline.acceptance.interleaving.RandomChanges.Topic;
import dev.tideline.cli.client.Connections;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * One seed's story: a few open blocks, and a client whose statements commit one by one. One thread sends them all, so their
 * order is known. Only upkeep runs beside them, and the {@link Model} expects the same whether or not it has.
 */
final class Interleaving {
    private static final int ROUNDS = 2;
    private static final int MOVES_PER_ROUND = 14;
    private static final int UPKEEP_POLLS = 20;
    private static final long POLL_MILLIS = 500;

    private interface Action {
        void run() throws SQLException, InterruptedException;
    }

    private static final class Block {
        final Connection client;
        final List<Change> changes = new ArrayList<>();

        /** Under REPEATABLE READ. */
        final Optional<Model> snapshot;

        /** How many changes others had committed when it began. */
        final int begunAt;

        OptionalInt savepoint = OptionalInt.empty();

        /** These two outlast a rollback to its savepoint. */
        boolean changesOnlyRows = true;

        boolean wasDenied;

        Block(Connection client, Optional<Model> snapshot, int begunAt) {
            this.client = client;
            this.snapshot = snapshot;
            this.begunAt = begunAt;
        }
    }

    private final Random random;
    private final String prefix;
    private final RandomChanges changes;
    private final List<Topic> topics;
    private final Connection lone;
    private final Connection clerk;
    private final List<Connection> clients;
    private final List<Block> open = new ArrayList<>();
    private final List<Change> history = new ArrayList<>();
    private final List<String> transcript = new ArrayList<>();
    private Model committed = new Model();
    private int commits;

    private Interleaving(long seed, Connection lone, List<Connection> clients) {
        this.random = new Random(new SplittableRandom(seed).nextLong());
        this.prefix = "s" + seed;
        this.changes = new RandomChanges(random, prefix);
        // With every topic in one story, few blocks would live to commit.
        List<Topic> all = List.of(Topic.values());
        Topic main = all.get(Math.floorMod(seed, all.size()));
        this.topics = List.of(main, main, random.nextBoolean() ? main : oneOf(all));
        this.lone = lone;
        this.clients = clients;
        this.clerk = clients.getLast();
    }

    /** Returns how many blocks committed. A failure has the seed, and all that was sent. */
    static int run(TestCluster cluster, long seed) throws SQLException, InterruptedException {
        try (Connection lone = cluster.connect(0);
                Connection first = cluster.connect(1);
                Connection second = cluster.connect(2);
                Connection clerk = Connections.open(cluster.url(0).replace("tideline@", "clerk:clerk@"))) {
            Interleaving story = new Interleaving(seed, lone, List.of(first, second, clerk));
            try {
                story.tell();
                return story.commits;
            } catch (SQLException | AssertionError failure) {
                throw new AssertionError(
                        "Seed %d: %s\n%s".formatted(seed, failure.getMessage(), String.join("\n", story.transcript)),
                        failure);
            }
        }
    }

    private void tell() throws SQLException, InterruptedException {
        send(lone, changes.setUp());
        runAlone(changes.firstTable());
        raceForOneRow();
        for (int round = 0; round < ROUNDS; round++) {
            int upkeepAt = MOVES_PER_ROUND - 1 - random.nextInt(MOVES_PER_ROUND / 2);
            for (int move = 0; move < MOVES_PER_ROUND; move++) {
                if (move == upkeepAt) {
                    letUpkeepRun();
                } else if (random.nextInt(4) == 0) {
                    runAlone(changes.draw(random.nextBoolean() ? oneOf(topics) : Topic.ROWS_ONLY, committed));
                } else {
                    move(blockOf(oneOf(clients)));
                }
            }
            commitAll();
        }
        compare(lone, committed);
        send(lone, changes.tearDown());
    }

    /**
     * Freely drawn blocks soon conflict over some row, which hides a conflict that was missed over another. So here one
     * takes a row and idles, while in any order another takes it, upkeep runs, and a third commits an equal row.
     */
    private void raceForOneRow() throws SQLException, InterruptedException {
        Block idle = blockOf(clients.get(0));
        Block busy = blockOf(clients.get(1));
        Block producer = blockOf(clerk);
        change(idle, List.of(changes.takeFirstRow()));
        change(producer, List.of(changes.insertEqualOfFirstRow()));
        compare(clerk, seenBy(producer));
        List<Action> actions = new ArrayList<>(List.of(
                () -> change(busy, List.of(changes.takeFirstRow())),
                () -> compare(busy.client, seenBy(busy)),
                this::letUpkeepRun,
                () -> commit(producer)));
        Collections.shuffle(actions, random);
        for (Action action : actions) {
            action.run();
        }
        commitAll();
    }

    private void commitAll() throws SQLException {
        while (!open.isEmpty()) {
            commit(oneOf(open));
        }
    }

    private void runAlone(List<Step> steps) throws SQLException {
        for (Step step : steps) {
            Change change = step.apply(committed);
            send(lone, change.sql());
            committed = committed.after(List.of(change));
            history.add(change);
        }
    }

    private Block blockOf(Connection client) throws SQLException {
        for (Block block : open) {
            if (block.client.equals(client)) {
                return block;
            }
        }
        boolean repeatable = random.nextInt(3) == 0;
        send(client, repeatable ? "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1" : "BEGIN");
        open.add(new Block(client, repeatable ? Optional.of(committed) : Optional.empty(), history.size()));
        return open.getLast();
    }

    private Model seenBy(Block block) {
        return block.snapshot.orElse(committed).after(block.changes);
    }

    private void move(Block block) throws SQLException {
        Model seen = seenBy(block);
        int choice = random.nextInt(16);
        if (choice == 0 || !seen.conflicts.isEmpty() || seen.tables.isEmpty()) {
            commit(block);
            return;
        }
        try {
            block.wasDenied |= !seen.revoked.isEmpty();
            if (choice == 1) {
                useSavepoint(block);
            } else if (choice < 5) {
                compare(block.client, seen);
            } else {
                Topic topic = choice < 8 ? oneOf(topics) : Topic.ROWS_ONLY;
                boolean isAllowed = !block.client.equals(clerk) || topic == Topic.TRUNCATE;
                change(block, changes.draw(isAllowed ? topic : Topic.ROWS_ONLY, seen));
            }
        } catch (SQLException refusal) {
            requireReason(block, refusal);
            send(block.client, "ROLLBACK");
            open.remove(block);
        }
    }

    private void change(Block block, List<Step> steps) throws SQLException {
        for (Step step : steps) {
            Change change = step.apply(seenBy(block));
            block.changes.add(change);
            block.changesOnlyRows &= change.kind() == Change.Kind.ROWS;
            block.wasDenied |= seenBy(block).deniesClerk;
            send(block.client, change.sql());
        }
    }

    private void useSavepoint(Block block) throws SQLException {
        if (block.savepoint.isPresent()) {
            send(block.client, "ROLLBACK TO mark");
            block.changes
                    .subList(block.savepoint.getAsInt(), block.changes.size())
                    .clear();
        } else {
            send(block.client, "SAVEPOINT mark");
            block.savepoint = OptionalInt.of(block.changes.size());
        }
    }

    private void commit(Block block) throws SQLException {
        open.remove(block);
        try {
            send(block.client, "COMMIT");
            committed = committed.after(block.changes);
            history.addAll(block.changes);
            commits++;
            if (!committed.conflicts.isEmpty()) {
                throw new AssertionError("a block committed, though " + committed.conflicts);
            }
            if (committed.deniesClerk && block.client.equals(clerk)) {
                throw new AssertionError("a block committed without a right that it needs");
            }
        } catch (SQLException refusal) {
            requireReason(block, refusal);
        }
        compare(lone, committed);
    }

    /** A gateway may learn of a conflict at any statement, so the model does not say which must fail. */
    private void requireReason(Block block, SQLException refusal) {
        List<Change> since = history.subList(block.begunAt, history.size());
        boolean wasDisturbed = since.stream().anyMatch(change -> change.kind() == Change.Kind.DISTURBING);
        boolean hasReason = switch (String.valueOf(refusal.getSQLState())) {
            case "40001" ->
                wasDisturbed
                        || (!block.changesOnlyRows && !since.isEmpty())
                        || !committed.after(block.changes).conflicts.isEmpty();
            case "42501" -> block.client.equals(clerk) && (wasDisturbed || block.wasDenied);
            default -> false;
        };
        if (!hasReason) {
            throw new AssertionError(
                    "a block got %s for no reason: %s".formatted(refusal.getSQLState(), refusal.getMessage()), refusal);
        }
    }

    private void compare(Connection client, Model model) throws SQLException {
        for (var table : model.tables.entrySet()) {
            String query = table.getValue().query(table.getKey());
            note(client, query);
            List<String> found =
                    TestCluster.query(client, query).stream().sorted().toList();
            if (!found.equals(table.getValue().answer())) {
                throw new AssertionError(
                        "found %s, and not %s".formatted(found, table.getValue().answer()));
            }
        }
    }

    /** If upkeep is slow the story goes on, and only tests less. */
    private void letUpkeepRun() throws SQLException, InterruptedException {
        if (!committed.tables.isEmpty()) {
            runAlone(List.of(changes.workForUpkeep(committed)));
        }
        String due = "SELECT 1 FROM system.storage WHERE starts_with(table_name, '%s_') AND to_compact > 0"
                .formatted(prefix);
        for (int poll = 0; poll < UPKEEP_POLLS && !TestCluster.query(lone, due).isEmpty(); poll++) {
            Thread.sleep(POLL_MILLIS);
        }
        transcript.add("  (upkeep)");
    }

    private void send(Connection client, String sql) throws SQLException {
        note(client, sql);
        try (Statement statement = client.createStatement()) {
            statement.execute(sql);
        }
    }

    private void note(Connection client, String sql) {
        transcript.add("  %-6s %s"
                .formatted(List.of("lone", "first", "second", "clerk").get(clients.indexOf(client) + 1), sql));
    }

    private <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
