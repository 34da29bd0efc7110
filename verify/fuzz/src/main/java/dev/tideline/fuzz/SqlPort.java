package dev.tideline.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.server.copy.BatchFrames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The PostgreSQL port. An input that starts with a zero byte is sent as it is. Any other is a list of messages, each a
 * type and a body, which are given their lengths and sent after a login. So a mutation can grow a statement.
 */
record SqlPort(LiveCluster cluster) implements Target {
    private static final String BETWEEN = "\u00ff\u00fe\u00fd";
    private static final String LOGIN = framed("", "\0\3\0\0user\0tideline\0statement_timeout\0002s\0\0");
    private static final List<String> STATEMENTS = List.of(
            "SELECT s, count(*), sum(l), avg(f) FROM sample WHERE i BETWEEN 1 AND 9 GROUP BY s HAVING min(i) > 0 ORDER BY 2 DESC LIMIT 3",
            "SELECT rank() OVER (PARTITION BY b ORDER BY i), a.s FROM sample a LEFT JOIN (VALUES (1)) v(x) ON x = i",
            "WITH RECURSIVE r(k) AS (SELECT 1 UNION SELECT l FROM r, sample WHERE i = k) SELECT * FROM r",
            "SELECT repeat('ab', 3) LIKE 'a%', lpad(E'\\n', 5), 'x' ~ '(x|y)+', round(1.25, 1), 2 ^ 3, substring('abc' FROM 2)",
            "SELECT DATE '2026-01-31' + INTERVAL '1 month', extract(year FROM now()), '1e5'::numeric(20,3), CASE WHEN 1 IN (SELECT i FROM sample) THEN 1 END",
            "EXPLAIN (FORMAT JSON) SELECT DISTINCT i FROM sample EXCEPT SELECT 1",
            "BEGIN; DECLARE c CURSOR FOR SELECT * FROM sample; FETCH 1 FROM c; CLOSE c; ROLLBACK",
            "SET tideline.partition_deadline = '1s'; SHOW ALL; RESET ALL; DISCARD ALL",
            "CREATE TABLE t (x DECIMAL(9,2) NOT NULL) PARTITION BY HASH (x) PARTITIONS 2; INSERT INTO t VALUES (1); DROP TABLE t",
            "CREATE USER u PASSWORD 'p' IN ROLE reader; GRANT writer TO u; DROP USER u; CANCEL QUERY 1 ON NODE 1",
            "COPY (SELECT * FROM sample) TO STDOUT (FORMAT csv, HEADER, DELIMITER ';')");

    @Override
    public List<byte[]> seeds() {
        String row = new String(Sample.ROW.getBytes(UTF_8), ISO_8859_1);
        String batch = new String(BatchFrames.encode(Sample.COLUMNS, Sample.batch(5)), ISO_8859_1);
        String stranger = framed("", "\0\3\0\2user\0nobody\0_pq_.x\0y\0\0");
        List<String> seeds = new ArrayList<>(List.of(
                LOGIN + framed("Q", "SELECT 1\0") + framed("X", ""),
                framed("", "\4\u00d2\26\57") + framed("", "\0\3\0\0user\0tideline\0options\0-c DateStyle=ISO\0\0"),
                framed("", "\4\u00d2\26\56abcdefgh"),
                stranger
                        + framed("p", "SCRAM-SHA-256\0\0\0\0\13n,,n=,r=abc")
                        + framed("p", "c=biws,r=abc,p=" + "A".repeat(43) + "="),
                script("QCOPY sample FROM STDIN (FORMAT csv, NULL 'x', QUOTE '\"')\0", "d" + row + "\n", "c"),
                script("QCOPY sample (i, s) FROM STDIN\0", "d1\ta\\tb\\101\\x41\n2\t\\N\n", "d\\.\n", "fno\0"),
                script("QCOPY sample FROM STDIN (FORMAT batches)\0", "d" + batch, "c"),
                script(
                        "Ps\0SELECT * FROM sample WHERE i > $1\0\0\0",
                        "DSs\0",
                        "Bp\0s\0\0\0\0\1\0\0\0\0010\0\1\0\1",
                        "DPp\0",
                        "Ep\0\0\0\0\1",
                        "H",
                        "CSs\0",
                        "S")));
        STATEMENTS.forEach(sql -> seeds.add(script("Q" + sql + "\0")));
        // A parameter of each type, in binary.
        for (int oid : new int[] {16, 20, 21, 23, 25, 700, 701, 1082, 1114, 1184, 1700}) {
            String value = switch (oid) {
                case 16, 25 -> "\1";
                case 21 -> "\0\7";
                case 23, 700, 1082 -> "\0\0\1\7";
                case 1700 -> "\0\2\0\0\0\0\0\2\0\1\11\u00c4";
                default -> "\0\0\0\0\1\2\3\4";
            };
            seeds.add(script(
                    "P\0SELECT $1\0\0\1" + int32(oid),
                    "B\0\0\0\1\0\1\0\1" + int32(value.length()) + value + "\0\1\0\1",
                    "E\0\0\0\0\0",
                    "S"));
        }
        return seeds.stream().map(seed -> seed.getBytes(ISO_8859_1)).toList();
    }

    @Override
    public void take(byte[] input) throws IOException {
        if (input.length == 0 || LiveCluster.namesWitness(input)) {
            return;
        }
        var request = new ByteArrayOutputStream();
        if (input[0] == 0) {
            request.writeBytes(input);
        } else {
            Stream<String> messages = Stream.of(new String(input, ISO_8859_1).split(BETWEEN))
                    .filter(message -> !message.isEmpty())
                    .map(message -> framed(message.substring(0, 1), message.substring(1)));
            Stream.concat(Stream.of(LOGIN), messages)
                    .forEach(message -> request.writeBytes(message.getBytes(ISO_8859_1)));
        }
        String reply = new String(RawSockets.exchange(cluster.sqlPort(0), request.toByteArray()), ISO_8859_1);
        int internal = reply.indexOf("\0CXX000\0M");
        if (internal >= 0) {
            throw new AssertionError(
                    "No clear error: " + reply.substring(internal + 9).split("\0")[0]);
        }
        cluster.checkThreads();
    }

    @Override
    public void audit() throws SQLException {
        cluster.audit();
    }

    private static String script(String... messages) {
        return String.join(BETWEEN, messages);
    }

    private static String framed(String type, String body) {
        return type + int32(body.length() + Integer.BYTES) + body;
    }

    private static String int32(int value) {
        return new String(ByteBuffer.allocate(Integer.BYTES).putInt(value).array(), ISO_8859_1);
    }
}
