package dev.tideline.acceptance.sql;

import java.net.JarURLConnection;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs samples of SQLite's sqllogictest scripts on both servers. PostgreSQL is the judge, since the scripts' own
 * answers are SQLite's. Indexes and keys are left out, and a script ends where it first updates rows.
 */
final class LogicScripts {
    private static final Pattern CREATED = Pattern.compile("CREATE (TABLE|VIEW) (\\w+)");

    /** Other rows, or other column names. */
    final List<String> wrong = Collections.synchronizedList(new ArrayList<>());

    /** Queries that PostgreSQL answers and we do not, by the error. */
    final Map<String, Integer> failed = Collections.synchronizedMap(new TreeMap<>());

    final AtomicInteger same = new AtomicInteger();

    private final List<Twins> clients;
    private final Twins twins;
    private final Random random;

    LogicScripts(List<Twins> clients, long seed) {
        this.clients = clients;
        this.twins = clients.getFirst();
        this.random = new Random(seed);
    }

    int failures() {
        return failed.values().stream().mapToInt(Integer::intValue).sum();
    }

    /** Some queries from each of some scripts of a family, such as "random/groupby". Leaves no tables behind. */
    void run(String family, int scripts, int queries) throws Exception {
        JarFile jar = ((JarURLConnection)
                        LogicScripts.class.getResource("/test/select1.test").openConnection())
                .getJarFile();
        List<JarEntry> entries = new ArrayList<>(jar.stream()
                .filter(entry -> entry.getSize() > 0 && entry.getName().matches("test/" + family + ".*\\.test"))
                .toList());
        Collections.shuffle(entries, random);
        for (JarEntry entry : entries.subList(0, scripts)) {
            play(statements(new String(jar.getInputStream(entry).readAllBytes(), StandardCharsets.UTF_8)), queries);
        }
    }

    private static List<String> statements(String script) {
        return Stream.of(script.split("\\R\\R"))
                .filter(record -> !record.contains("onlyif") && !record.contains("skipif postgresql"))
                .map(record -> record.replaceFirst("(?s)^.*?(statement|query) [^\n]*\n", "")
                        .split("\\R----")[0]
                        .strip())
                .filter(sql -> sql.matches("(?s)(SELECT|INSERT|DELETE|UPDATE|REPLACE|(CREATE|DROP) (TABLE|VIEW))\\b.*"))
                .takeWhile(sql -> !sql.matches("(?s)(REPLACE|INSERT OR).*"))
                .toList();
    }

    /** Where a script keeps changing its tables or views, its first queries are taken. Otherwise any may be. */
    private void play(List<String> script, int queries) throws Exception {
        List<Integer> chosen = new ArrayList<>(IntStream.range(0, script.size())
                .filter(at -> script.get(at).startsWith("SELECT"))
                .boxed()
                .toList());
        if (script.stream().noneMatch(sql -> sql.startsWith("DROP"))) {
            Collections.shuffle(chosen, random);
        }
        TreeSet<Integer> sample = new TreeSet<>(chosen.subList(0, Math.min(queries, chosen.size())));
        Set<String> drops = new LinkedHashSet<>();
        List<String> pending = new ArrayList<>();
        for (int at = 0; sample.ceiling(at) != null; at++) {
            String sql = script.get(at);
            if (sample.contains(at)) {
                pending.add(sql);
            } else if (!sql.startsWith("SELECT")) {
                compareAll(pending);
                Matcher created = CREATED.matcher(sql);
                try {
                    if (change(sql.replaceAll("PRIMARY KEY|UNIQUE(?! \\()", "")) && created.lookingAt()) {
                        drops.add("DROP %s IF EXISTS %s CASCADE".formatted(created.group(1), created.group(2)));
                    }
                } catch (SQLException refusal) {
                    // The two servers now hold different rows, so all the later queries count against us.
                    failed.merge(
                            refusal.getSQLState() + " after " + sql,
                            sample.tailSet(at).size(),
                            Integer::sum);
                    break;
                }
            }
        }
        compareAll(pending);
        for (String drop : drops) {
            twins.execute(drop);
        }
    }

    /** Skips what PostgreSQL refuses. */
    private boolean change(String sql) throws SQLException {
        try {
            twins.postgres().createStatement().execute(sql);
        } catch (SQLException _) {
            return false;
        }
        twins.tideline().createStatement().execute(sql);
        return true;
    }

    private void compareAll(List<String> queries) throws Exception {
        Queue<String> left = new ConcurrentLinkedQueue<>(queries);
        queries.clear();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> running = new ArrayList<>();
            for (Twins client : clients) {
                running.add(threads.submit(() -> Stream.generate(left::poll)
                        .takeWhile(Objects::nonNull)
                        .forEach(query -> compare(client, query))));
            }
            for (Future<?> one : running) {
                one.get();
            }
        }
    }

    /** The scripts' ORDER BYs leave ties, so rows are compared in any order. */
    private void compare(Twins client, String query) {
        Answer expected = Answer.of(client.postgres(), query);
        if (expected.error() != null) {
            return;
        }
        Answer actual = Answer.of(client.tideline(), query);
        if (actual.error() != null) {
            failed.merge(
                    actual.error() + " " + ("0A000".equals(actual.error()) ? actual.message() : query),
                    1,
                    Integer::sum);
        } else {
            expected.difference(actual, false)
                    .ifPresentOrElse(how -> wrong.add(query + "\n    " + how), same::incrementAndGet);
        }
    }
}
