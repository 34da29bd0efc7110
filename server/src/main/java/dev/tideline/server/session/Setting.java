package dev.tideline.server.session;

import dev.tideline.columns.DateStyle;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Zone;
import dev.tideline.server.access.SearchPath;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Every setting, with its first value, and a check that returns a new value's proper form or refuses it. */
enum Setting {
    PARTITION_DEADLINE("tideline.partition_deadline", "30s", Setting::checkDeadline),
    /** How long a subscription may go unread, and keep old files, before it is ended. */
    UNREAD_DEADLINE("tideline.unread_deadline", "1min", Setting::checkDeadline),
    /**
     * Makes a write safe to repeat, since it commits at most once under its id. Off because only the client knows which
     * writes are repeats. Set it before any write that may be retried. The gain was not measured. See
     * journal/decisions/writes/load-ids-belong-to-the-cluster.md.
     */
    LOAD_ID("tideline.load_id", "", Setting::checkLoadId),
    /**
     * "all" gives a conventional engine to compare with, in which every exchange waits for all its input. Off because
     * rows then wait for the slowest partition, and it gained no speed: with one node slow, the first row took 19 ms
     * against 13, and the last 21 against 20 (docs/evidence/benchmarks.md). Turn it on to compare, or where a known issue
     * says so. It has no journal entry of its own; journal/decisions/coordination/spread-recursion.md times a recursion under
     * it.
     */
    BARRIERS("tideline.barriers", "needed", oneOf("needed", "all")),
    HEDGING("tideline.hedging", "on", Setting::checkSwitch),
    REUSE("tideline.reuse", "on", Setting::checkSwitch),
    WAIT_FOR_MEMORY("tideline.wait_for_memory", "on", Setting::checkSwitch),
    /**
     * Fails this share of a session's task attempts on purpose, which tests their retries. Off because it only wastes
     * work. Set it in drills and benchmarks; the main target uses 0.01 (journal/decisions/project/the-main-job.md). It has no gain to
     * measure.
     */
    TASK_FAILURE_RATE("tideline.task_failure_rate", "0", Setting::checkRate),
    /**
     * Tells the client how far its query has got, at most this often. Off because JDBC keeps notices as warnings and
     * psql prints each. Set it when a person is watching, as the shell does. Neither its gain nor its cost alone was
     * measured. See journal/decisions/clients/a-catalog-of-views.md.
     */
    PROGRESS("tideline.progress", "0", Setting::checkDuration),
    /**
     * With {@link #PROGRESS}, sends certain bounds on the totals that still wait. Off because they are JSON that a
     * client must read, and a query that nobody watches need set nothing up. Turn it on in a client that shows them, as
     * the shell and the console do. The gain was not measured. Two queries took 1,036 and 1,128 ms against 1,020 and
     * 1,062, which is within the noise (journal/decisions/streaming/bounds-while-waiting.md).
     */
    BOUNDS("tideline.bounds", "off", Setting::checkSwitch),
    /**
     * Stops a statement that runs too long. Off as in PostgreSQL, since an honest query may take any time. Set it where
     * nobody is there to cancel, above all for a recursion that may be endless
     * (journal/bugs/memory/finite-recursion-gets-53200.md). The gain was not measured.
     */
    STATEMENT_TIMEOUT("statement_timeout", "0", Setting::checkDuration),

    /**
     * Ends a session that idles in a block, and so frees the old files and lists of segments that it keeps, and any
     * drain that it holds up. Off as in PostgreSQL, since the block's work is lost. Set it for clients that may leave a
     * block open. The gain was not measured. It has no journal entry of its own: see docs/use/transactions.md, and
     * journal/bugs/memory/idle-sessions-fill-a-gateway.md for what such sessions keep.
     */
    IDLE_IN_TRANSACTION_TIMEOUT("idle_in_transaction_session_timeout", "0", Setting::checkDuration),
    /**
     * "repeatable read" gives all of a block's queries one snapshot. Off as in PostgreSQL, and because an open block
     * then keeps every file that is dropped or merged meanwhile. Turn it on for reports whose queries must agree. The
     * gain was not measured. No journal entry weighs the levels: see docs/use/transactions.md.
     */
    DEFAULT_ISOLATION("default_transaction_isolation", "read committed", Setting::checkIsolation),
    /**
     * Refuses writes, which guards against one made by mistake. Off as in PostgreSQL, so that a session can write. Turn
     * it on for sessions that only report. No gain was measured, and no journal entry weighs it: see
     * docs/use/transactions.md.
     */
    DEFAULT_READ_ONLY("default_transaction_read_only", "off", Setting::checkSwitch),
    /**
     * Gains nothing, so there is no reason to turn it on: as in PostgreSQL, it is off and matters only to SERIALIZABLE,
     * which is refused. No journal entry covers it.
     */
    DEFAULT_DEFERRABLE("default_transaction_deferrable", "off", Setting::checkSwitch),
    /** {@link #DEFAULT_ISOLATION}, for the current block alone. */
    TRANSACTION_ISOLATION("transaction_isolation", "read committed", Setting::checkIsolation),
    /** {@link #DEFAULT_READ_ONLY}, for the current block alone. */
    TRANSACTION_READ_ONLY("transaction_read_only", "off", Setting::checkSwitch),
    /** {@link #DEFAULT_DEFERRABLE}, for the current block alone. */
    TRANSACTION_DEFERRABLE("transaction_deferrable", "off", Setting::checkSwitch),

    ROLE("role", "none", UnaryOperator.identity()),
    SEARCH_PATH("search_path", "\"$user\", public", Setting::checkSearchPath),

    /** What pg_backend_pid() gives. It is a setting so that it goes wherever a read of the session does. It grants nothing. */
    BACKEND_PID("tideline.backend_pid", "0", value -> Integer.toString(Integer.parseInt(value))),
    // Drivers set or read these. Each either changes nothing here, or is held to the one value that is true.
    CLIENT_MIN_MESSAGES("client_min_messages", "notice", UnaryOperator.identity()),
    EXTRA_FLOAT_DIGITS("extra_float_digits", "1", oneOf("1", "2", "3")),

    /** Ends a wait for LOCK TABLE or an advisory lock with 55P03. Off as in PostgreSQL; set it where a failure is better than a wait. See journal/decisions/writes/locks-as-leases.md. */
    LOCK_TIMEOUT("lock_timeout", "0", Setting::checkDuration),
    SYNCHRONIZE_SCANS("synchronize_seqscans", "off", Setting::checkSwitch),
    ROW_SECURITY("row_security", "on", Setting::checkSwitch),
    QUOTE_ALL_IDENTIFIERS("quote_all_identifiers", "off", Setting::checkSwitch),
    CHECK_FUNCTION_BODIES("check_function_bodies", "on", Setting::checkSwitch),
    JIT("jit", "off", Setting::checkSwitch),
    XML_OPTION("xmloption", "content", oneOf("content", "document")),
    DEFAULT_TABLESPACE("default_tablespace", "", oneOf("")),
    DEFAULT_ACCESS_METHOD("default_table_access_method", "heap", oneOf("heap")),
    TRANSACTION_TIMEOUT("transaction_timeout", "0", oneOf("0")),
    BYTEA_OUTPUT("bytea_output", "hex", oneOf("hex")),
    MAX_INDEX_KEYS("max_index_keys", "16", oneOf("16")),
    PASSWORD_ENCRYPTION("password_encryption", "scram-sha-256", oneOf("scram-sha-256")),
    MAX_IDENTIFIER_LENGTH("max_identifier_length", "63", oneOf("63")),
    SERVER_VERSION_NUMBER("server_version_num", "150000", oneOf("150000")),
    SERVER_VERSION("server_version", "15.0 (Tideline)", oneOf("15.0 (Tideline)")),
    SERVER_ENCODING("server_encoding", "UTF8", oneOf("UTF8")),
    CLIENT_ENCODING("client_encoding", "UTF8", Setting::checkEncoding),
    DATE_STYLE(
            "DateStyle", "ISO, MDY", value -> DateStyle.USUAL.changedBy(value).toString()),
    INTERVAL_STYLE("IntervalStyle", "postgres", Setting::checkIntervalStyle),

    TIME_ZONE("TimeZone", "UTC", value -> Zone.ofSetting(value).name()),
    INTEGER_DATETIMES("integer_datetimes", "on", oneOf("on")),
    STANDARD_STRINGS("standard_conforming_strings", "on", oneOf("on")),
    APPLICATION_NAME("application_name", "", UnaryOperator.identity());

    static final Set<Setting> REPORTED = EnumSet.range(SERVER_VERSION, APPLICATION_NAME);

    /** A transaction's modes, each with the setting that gives its value at the transaction's start. */
    static final Map<Setting, Setting> MODES = Map.of(
            TRANSACTION_ISOLATION, DEFAULT_ISOLATION,
            TRANSACTION_READ_ONLY, DEFAULT_READ_ONLY,
            TRANSACTION_DEFERRABLE, DEFAULT_DEFERRABLE);

    private static final int MAX_LOAD_ID_LENGTH = 256;
    private static final Pattern DURATION = Pattern.compile("\\s*(\\d+(?:\\.\\d*)?|\\.\\d+)\\s*(us|ms|s|min|h|d|)\\s*");

    private static final Map<String, Double> MILLIS_PER_UNIT =
            Map.of("us", 1e-3, "", 1.0, "ms", 1.0, "s", 1e3, "min", 6e4, "h", 3.6e6, "d", 8.64e7);

    final String label;
    final String initial;
    final UnaryOperator<String> check;

    Setting(String label, String initial, UnaryOperator<String> check) {
        this.label = label;
        this.initial = initial;
        this.check = check;
    }

    static Setting named(String name) {
        for (Setting setting : values()) {
            if (setting.label.equalsIgnoreCase(name)) {
                return setting;
            }
        }
        throw new SqlException(SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    }

    /** As in PostgreSQL, a bare number is milliseconds. */
    static Duration duration(String text) {
        Matcher matcher = DURATION.matcher(text);
        require(matcher.matches(), "expected a time such as 500ms, 30s or 2min");
        double millis = Double.parseDouble(matcher.group(1)) * MILLIS_PER_UNIT.get(matcher.group(2));
        require(millis <= Integer.MAX_VALUE, "the most is 24d");
        return Duration.ofNanos(Math.round(millis * 1e6));
    }

    private static UnaryOperator<String> oneOf(String... allowed) {
        return value -> List.of(allowed).stream()
                .filter(value::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("expected " + String.join(" or ", allowed)));
    }

    private static String checkIsolation(String value) {
        if (value.equalsIgnoreCase("serializable")) {
            throw SqlException.notSupported("SERIALIZABLE (the strictest level here is REPEATABLE READ)");
        }
        return oneOf("read committed", "read uncommitted", "repeatable read").apply(value);
    }

    private static String checkDuration(String value) {
        duration(value);
        return value.strip();
    }

    private static String checkDeadline(String value) {
        require(duration(value).isPositive(), "it must be above zero");
        return value.strip();
    }

    private static String checkLoadId(String value) {
        require(value.length() <= MAX_LOAD_ID_LENGTH, "the most is " + MAX_LOAD_ID_LENGTH + " characters");
        require(value.indexOf(0) < 0, "it cannot hold a zero character");
        return value;
    }

    private static String checkSwitch(String value) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "on", "true", "yes", "1" -> "on";
            case "off", "false", "no", "0" -> "off";
            default -> throw new IllegalArgumentException("expected on or off");
        };
    }

    private static String checkRate(String value) {
        double rate = Double.parseDouble(value);
        require(rate >= 0 && rate <= 1, "expected a share from 0 to 1");
        return value.strip();
    }

    /** SQL_ASCII asks for no conversion. psql chooses it when it has no locale. */
    private static String checkEncoding(String value) {
        String name = value.toUpperCase(Locale.ROOT).replaceAll("[^A-Z0-9]", "");
        require(Set.of("UTF8", "UNICODE", "SQLASCII").contains(name), "only UTF8 is supported");
        return "UTF8";
    }

    private static String checkIntervalStyle(String value) {
        if (!value.equalsIgnoreCase("postgres")) {
            throw SqlException.notSupported("An IntervalStyle other than postgres");
        }
        return "postgres";
    }

    private static String checkSearchPath(String value) {
        SearchPath.parse(value);
        return value;
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
