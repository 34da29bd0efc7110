package dev.tideline.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.access.Account;
import dev.tideline.server.session.LoadIdDatabase.Fault;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Random histories of one load under an id, which two connections try again and again through failures and lost
 * replies, between writes that have nothing to do with it. Whatever is acknowledged is saved, nothing is saved twice, and
 * a repeat of the saved load in the same words is refused only if guesses leave it in doubt.
 *
 * <p>The clients keep to what the documents ask. They set the id again before they change the load's words, and the
 * other writes never run the load's query.
 */
class LoadIdHistoriesTest {
    private static final String SET = "SET tideline.load_id = 'load'";
    private static final String QUERY = "SELECT 'slow'";
    private static final String SHARED_WRITE = "INSERT INTO a VALUES ('start')";

    /** An unrelated write that is new every time, though its words are the same. */
    private static final List<String> NOTE = List.of("INSERT INTO b VALUES ('a load failed')");

    private static final Map<String, Statement> PARSED = new HashMap<>();

    /** How a client begins a block, and how it leaves one that has failed. */
    private enum Driver {
        PLAIN(List.of("BEGIN"), List.of("ROLLBACK")),
        NESTING(List.of("BEGIN", "SAVEPOINT s"), List.of("ROLLBACK TO s", "RELEASE s", "ROLLBACK")),
        NESTING_TWICE(
                List.of("BEGIN", "SAVEPOINT o", "SAVEPOINT s"), List.of("ROLLBACK TO s", "ROLLBACK TO o", "COMMIT")),
        SAVING_BEFORE_EACH(List.of("BEGIN"), List.of("ROLLBACK TO s", "ROLLBACK"));

        final List<String> begin;
        final List<String> giveUp;

        Driver(List<String> begin, List<String> giveUp) {
            this.begin = begin;
            this.giveUp = giveUp;
        }
    }

    @ParameterizedTest
    @EnumSource
    void nothingAcknowledgedIsDroppedAndNothingIsDoubled(Driver driver, @TempDir Path directory) throws IOException {
        int first = Integer.getInteger("firstSeed", 0);
        try (var database = new LoadIdDatabase(directory)) {
            for (int seed = first; seed < first + Integer.getInteger("seeds", 3_000); seed++) {
                database.reset();
                new History(database, driver, seed).run();
            }
        }
    }

    /** The load, or another write. */
    private static final class Job {
        final List<String> tables;
        List<String> queries;
        List<String> writes;
        List<String> savedWrites;
        boolean wasSavedAsAGuess;

        Job(List<String> tables, List<String> queries) {
            this.tables = tables;
            this.queries = queries;
        }
    }

    private static final class History {
        private final LoadIdDatabase database;
        private final Driver driver;
        private final Random random;
        private final StringBuilder story;
        private final Job load;
        private final boolean sharesFirstWrite;
        private boolean loadIsAcknowledged;
        private final List<Connection> connections;
        private int words;

        History(LoadIdDatabase database, Driver driver, int seed) {
            this.driver = driver;
            this.database = database;
            random = new Random(seed * 0x9E3779B97F4A7C15L);
            story = new StringBuilder("seed " + seed);
            load = new Job(tables(), random.nextBoolean() ? List.of(QUERY) : List.of(QUERY, "SELECT 'more'"));
            sharesFirstWrite = random.nextInt(3) == 0;
            word(load, sharesFirstWrite);
            connections = List.of(new Connection("A"), new Connection("B"));
        }

        void run() throws IOException {
            Connection busy = connections.getFirst();
            for (int step = 0; step < 60; step++) {
                if (random.nextInt(busy.unsent.isEmpty() ? 4 : 12) == 0) {
                    busy = connections.get(random.nextInt(2));
                }
                busy.step();
            }
            connections.forEach(connection -> connection.session.close());
        }

        private List<String> tables() {
            return List.of(List.of("a"), List.of("b"), List.of("a", "b"), List.of("b", "a"))
                    .get(random.nextInt(4));
        }

        private void word(Job job, boolean shared) {
            words++;
            job.writes = Stream.concat(
                            shared ? Stream.of(SHARED_WRITE) : Stream.empty(),
                            job.tables.stream().map(table -> "INSERT INTO %s VALUES (%d)".formatted(table, words)))
                    .toList();
        }

        private void require(boolean holds, String what) {
            assertThat(holds).as(() -> what + ", at " + story).isTrue();
        }

        private final class Connection implements Client {
            private final String name;
            private final Deque<String> unsent = new ArrayDeque<>();
            private Session session;
            private Job job;
            private List<String> writes;

            /** The load's queries and writes when the id was set, or null if it must be set again. */
            private List<List<String>> setFor;

            private boolean loadHasWritten;
            private boolean hasFailedInAQuery;
            private boolean hasWrittenSinceSet;
            private boolean hasTriedOtherWrites;
            private boolean reliesOnAGuess;
            private boolean mustSucceed;

            Connection(String name) {
                this.name = name;
                connect();
            }

            private void connect() {
                session = new Session(database, Account.BUILT_IN, this, Map.of());
                setFor = null;
                job = null;
                hasTriedOtherWrites = false;
                hasFailedInAQuery = false;
            }

            void step() throws IOException {
                if (unsent.isEmpty()) {
                    plan();
                }
                String text = unsent.remove();
                if (driver == Driver.SAVING_BEFORE_EACH && session.status() != Session.Status.IDLE) {
                    send("SAVEPOINT s");
                }
                database.fault = faultFor(text);
                story.append("\n%s: %s%s".formatted(name, text, job == load ? "" : " -- unrelated"));
                story.append(database.fault == Fault.NONE ? "" : " " + database.fault);
                int saves = database.saves;
                SqlState error = text.equals("BEGIN") ? sendAll(driver.begin) : send(text);
                story.append(error == null ? "" : " => " + error.code());
                hasWrittenSinceSet = text.startsWith("INSERT") || hasWrittenSinceSet && !text.equals(SET);
                loadHasWritten = hasWrittenSinceSet && (loadHasWritten || job == load && text.startsWith("INSERT"));
                hasFailedInAQuery = error != null && text.startsWith("SELECT");
                if (database.saves > saves) {
                    story.append(" (saved)");
                    require(job.savedWrites == null, "saved twice");
                    job.savedWrites = writes;
                    job.wasSavedAsAGuess = reliesOnAGuess;
                }
                if (error != null) {
                    failed(error);
                } else if (unsent.isEmpty()) {
                    acknowledged();
                }
            }

            private void plan() {
                if (job == null || job == load || looksLikeTheLoad(job) || random.nextBoolean()) {
                    job = random.nextInt(5) < 3 ? load : unrelated();
                }
                boolean isBlock = job.writes.size() > 1 || !job.queries.isEmpty() || random.nextBoolean();
                if (job == load) {
                    changeTheLoad();
                    if (!List.of(load.queries, load.writes).equals(setFor) || random.nextInt(5) == 0) {
                        unsent.add(SET);
                        reliesOnAGuess = false;
                        setFor = List.of(load.queries, load.writes);
                    }
                }
                if (job != load && reliesOnAGuess) {
                    setFor = null;
                }
                writes = job.writes;
                mustSucceed = job == load
                        && writes.equals(load.savedWrites)
                        && !hasTriedOtherWrites
                        && !(reliesOnAGuess && load.wasSavedAsAGuess);
                unsent.addAll(isBlock ? List.of("BEGIN") : List.of());
                unsent.addAll(job.queries);
                unsent.addAll(writes);
                unsent.addAll(isBlock ? List.of("COMMIT") : List.of());
            }

            private Job unrelated() {
                Job other = new Job(tables(), random.nextBoolean() ? List.of() : List.of("SELECT 'other'"));
                word(other, random.nextInt(3) == 0);
                other.writes = random.nextInt(3) == 0 ? NOTE : other.writes;
                return looksLikeTheLoad(other) ? unrelated() : other;
            }

            /** What begins with all that the failed load had written cannot be told from it. */
            private boolean looksLikeTheLoad(Job other) {
                return loadHasWritten && other.writes.getFirst().equals(load.writes.getFirst());
            }

            private void changeTheLoad() {
                // After a success, other words under the id are how a client sends the block that a guess has passed.
                boolean isRunning =
                        connections.stream().anyMatch(other -> other.job == load && !other.unsent.isEmpty());
                if (!loadIsAcknowledged && !isRunning && random.nextInt(8) == 0) {
                    word(load, sharesFirstWrite);
                }
                // A query that failed is often corrected, and then only a guess can give the block its id.
                if (hasFailedInAQuery && random.nextInt(3) == 0) {
                    boolean isSet = List.of(load.queries, load.writes).equals(setFor);
                    load.queries = List.of("SELECT 'corrected %d'".formatted(++words));
                    reliesOnAGuess = true;
                    setFor = isSet && !hasWrittenSinceSet ? List.of(load.queries, load.writes) : null;
                }
            }

            private Fault faultFor(String text) {
                if (text.startsWith("SELECT")) {
                    return job == load && random.nextInt(3) == 0 ? Fault.STATEMENT_CANCELLED : Fault.NONE;
                }
                // After 40003 the next note would rightly be its repeat.
                if (unsent.isEmpty() && writes != NOTE && random.nextInt(3) == 0) {
                    return List.of(Fault.COMMIT_UNREACHABLE, Fault.IN_DOUBT_AND_LOST, Fault.IN_DOUBT_AND_SAVED)
                            .get(random.nextInt(3));
                }
                return text.startsWith("INSERT") && random.nextInt(10) == 0 ? Fault.STATEMENT_CANCELLED : Fault.NONE;
            }

            private void failed(SqlState error) throws IOException {
                require(!mustSucceed || error != SqlState.WRONG_STATE, "a repeat is refused");
                unsent.clear();
                database.fault = Fault.NONE;
                if (session.status() != Session.Status.IDLE) {
                    sendAll(driver.giveUp);
                }
                hasTriedOtherWrites |=
                        job != load && session.settings().loadId().isWaiting();
                if (job == load && error == SqlState.WRONG_STATE) {
                    send("RESET tideline.load_id");
                    setFor = null;
                }
                if (job != load && error == SqlState.OUTCOME_UNKNOWN) {
                    // It has no id of its own, so it cannot be repeated.
                    job = null;
                }
            }

            private void acknowledged() {
                if (random.nextInt(4) == 0) {
                    story.append(", and the reply is lost");
                    session.close();
                    connect();
                    return;
                }
                require(job.savedWrites != null, "acknowledged and dropped");
                if (job == load) {
                    loadIsAcknowledged = true;
                    setFor = null;
                }
                job = null;
            }

            private SqlState sendAll(List<String> texts) throws IOException {
                for (String text : texts) {
                    SqlState error = send(text);
                    if (error != null) {
                        return error;
                    }
                }
                return null;
            }

            private SqlState send(String text) throws IOException {
                var request = new Request(text, PARSED.computeIfAbsent(text, Statements::parse), List.of());
                try {
                    if (session.open(request).isEmpty()) {
                        session.execute(request, () -> true);
                    }
                    session.endImplicitBlock();
                    return null;
                } catch (SqlException e) {
                    session.statementFailed(e.state());
                    return e.state();
                }
            }

            @Override
            public InputStream copyIn(int columns, boolean binary, Interruption interruption) {
                throw new UnsupportedOperationException();
            }

            @Override
            public long copyOut(Rows rows, Statement.CopyFormat format) {
                throw new UnsupportedOperationException();
            }

            @Override
            public void flushRows() {}

            @Override
            public void notice(String message) {}

            @Override
            public boolean hasGone() {
                return false;
            }
        }
    }
}
