package dev.tideline.server.session;

import dev.tideline.columns.DateStyle;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Zone;
import dev.tideline.server.access.SearchPath;
import dev.tideline.server.locks.SessionLocks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One session's settings. As in PostgreSQL, changes belong to their transaction, and are undone with it. */
public final class Settings {
    /** The "options" that a client may send on connecting: {@code -c name=value} or {@code --name=value}. */
    private static final Pattern OPTION = Pattern.compile("(?:-c\\s*|--)([^=\\s]+)=((?:\\\\.|[^\\s\\\\])*+)");

    private static final int LONGEST_VALUE = 4096;

    /** A moment to roll back to. */
    record Saved(Map<Setting, String> values, Map<Setting, String> hidden, CustomSettings custom, long bytes) {}

    private record ParsedPath(String text, List<String> schemas) {}

    private final Map<Setting, String> initial = new EnumMap<>(Setting.class);
    private ParsedPath parsedPath;
    private final Map<Setting, String> values = new EnumMap<>(Setting.class);

    /** The session's own values of the settings that SET LOCAL has changed. */
    private final Map<Setting, String> hidden = new EnumMap<>(Setting.class);

    private CustomSettings custom = CustomSettings.NONE;
    private final CustomSettings initialCustom;

    /** It has rules of its own, so its value is not among the others. */
    private final LoadIdSetting loadId = new LoadIdSetting();

    /** Another connection with the same start would have that id again, and might take a write for a repeat. */
    private final boolean startedWithLoadId;

    private final TemporarySchema temporarySchema = new TemporarySchema();
    private final SessionLocks locks =
            new SessionLocks(this::backendPid, () -> Setting.duration(get(Setting.LOCK_TIMEOUT)));

    private int connectionNumber;

    /** JDBC asks for them in just this way, and hangs up if the style changes. */
    private boolean needsIsoDates;

    Settings(Map<String, String> startup) {
        this(Map.of(), startup);
    }

    /** What the client starts with wins over what an admin has made the default. */
    Settings(Map<String, String> defaults, Map<String, String> startup) {
        for (Setting setting : Setting.values()) {
            values.put(setting, setting.initial);
        }
        defaults.forEach(this::startWith);
        startup.forEach((name, value) -> {
            if (name.equals("options")) {
                for (Matcher option = OPTION.matcher(value); option.find(); ) {
                    startWith(option.group(1).replace('-', '_'), option.group(2).replaceAll("\\\\(.)", "$1"));
                }
                if (!OPTION.matcher(value).replaceAll("").isBlank()) {
                    throw SqlException.notSupported("A start-up option other than -c name=value");
                }
            } else {
                startWith(name, value);
            }
        });
        needsIsoDates = "ISO".equals(startup.get("DateStyle"));
        initial.putAll(values);
        initialCustom = custom;
        startedWithLoadId = !loadId.text().isEmpty();
    }

    /** Before the first statement. */
    public void identify(int number) {
        connectionNumber = number;
        showPid(number);
    }

    /** Unlike {@link #backendPid}, no client can set it. */
    public int connectionNumber() {
        return connectionNumber;
    }

    public void showPid(int backendPid) {
        values.put(Setting.BACKEND_PID, Integer.toString(backendPid));
        initial.put(Setting.BACKEND_PID, Integer.toString(backendPid));
    }

    public int backendPid() {
        return Integer.parseInt(values.get(Setting.BACKEND_PID));
    }

    /** What SET ROLE has chosen. */
    public Optional<String> role() {
        return Optional.of(values.get(Setting.ROLE)).filter(role -> !role.equals(Setting.ROLE.initial));
    }

    public Duration partitionDeadline() {
        return Setting.duration(values.get(Setting.PARTITION_DEADLINE));
    }

    public Duration unreadDeadline() {
        return Setting.duration(values.get(Setting.UNREAD_DEADLINE));
    }

    public boolean allBarriers() {
        return values.get(Setting.BARRIERS).equals("all");
    }

    public boolean hedging() {
        return values.get(Setting.HEDGING).equals("on");
    }

    public boolean reuse() {
        return values.get(Setting.REUSE).equals("on");
    }

    public boolean waitsForMemory() {
        return values.get(Setting.WAIT_FOR_MEMORY).equals("on");
    }

    public double taskFailureRate() {
        return Double.parseDouble(values.get(Setting.TASK_FAILURE_RATE));
    }

    public SearchPath searchPath() {
        String text = values.get(Setting.SEARCH_PATH);
        ParsedPath known = parsedPath;
        if (known == null || !known.text().equals(text)) {
            known = new ParsedPath(text, List.copyOf(SearchPath.parse(text)));
            parsedPath = known;
        }
        return new SearchPath(known.schemas(), temporarySchema.name());
    }

    public SessionLocks locks() {
        return locks;
    }

    public TemporarySchema temporarySchema() {
        return temporarySchema;
    }

    public Zone timeZone() {
        return Zone.ofSetting(values.get(Setting.TIME_ZONE)).with(dateStyle());
    }

    private DateStyle dateStyle() {
        String setting = values.get(Setting.DATE_STYLE);
        return setting.equals(Setting.DATE_STYLE.initial) ? DateStyle.USUAL : DateStyle.USUAL.changedBy(setting);
    }

    private String changedDateStyle(String value) {
        DateStyle changed = dateStyle().changedBy(value);
        if (needsIsoDates && !changed.showsIso()) {
            throw new SqlException(
                    SqlState.NOT_SUPPORTED,
                    "This client's driver needs dates in ISO's style. Set only the order, such as DMY, and use to_char to show them.");
        }
        return changed.toString();
    }

    /** Zero if the client wants no reports. */
    public Duration progressInterval() {
        return Setting.duration(values.get(Setting.PROGRESS));
    }

    public boolean showsBounds() {
        return values.get(Setting.BOUNDS).equals("on");
    }

    public Duration statementTimeout() {
        return Setting.duration(values.get(Setting.STATEMENT_TIMEOUT));
    }

    /** Zero if a block may stay idle for ever. */
    public Duration idleInTransactionTimeout() {
        return Setting.duration(values.get(Setting.IDLE_IN_TRANSACTION_TIMEOUT));
    }

    public boolean repeatableRead() {
        return values.get(Setting.TRANSACTION_ISOLATION).equals("repeatable read");
    }

    boolean readOnly() {
        return values.get(Setting.TRANSACTION_READ_ONLY).equals("on");
    }

    LoadIdSetting loadId() {
        return loadId;
    }

    /** Call between transactions. */
    public Optional<String> takenLoadId() {
        return loadId.taken();
    }

    public void adoptTakenLoadId(String text) {
        set(Setting.LOAD_ID, text, false);
        loadId.markTaken();
    }

    /** Whether another node that has {@link #carried} would read as this one does. Any other state must say no here. */
    public boolean mayLeaveThisNode() {
        return temporarySchema.holdsNothing() && locks.isEmpty();
    }

    /** Whether, outside a block, it would read and write as this one does, so that the whole session could go on there. */
    public boolean mayGoOnElsewhere() {
        return mayLeaveThisNode() && !startedWithLoadId && loadId.text().isEmpty();
    }

    /** The label of each setting that is not at its default, and then its value. */
    public List<String> carried() {
        List<String> carried = new ArrayList<>();
        values.forEach((setting, value) -> {
            if (!value.equals(setting.initial)) {
                carried.add(setting.label);
                carried.add(value);
            }
        });
        custom.values().forEach((name, value) -> carried.addAll(List.of(name, value)));
        return carried;
    }

    /** Call outside a transaction, with what another session has {@link #carried}. */
    public void adopt(List<String> carried) {
        values.replaceAll((setting, _) -> setting.initial);
        custom = CustomSettings.NONE;
        for (int at = 0; at + 1 < carried.size(); at += 2) {
            set(carried.get(at), carried.get(at + 1));
        }
    }

    /** Every setting's value, by its label. */
    public Map<String, String> all() {
        Map<String, String> all = new LinkedHashMap<>();
        values.keySet().forEach(setting -> all.put(setting.label, get(setting)));
        all.putAll(custom.values());
        return all;
    }

    /** The settings that the protocol announces to clients. */
    public Map<String, String> reported() {
        Map<String, String> reported = new LinkedHashMap<>();
        Setting.REPORTED.forEach(setting -> reported.put(setting.label, values.get(setting)));
        return reported;
    }

    void set(String name, String value) {
        if (CustomSettings.isCustom(name)) {
            setCustom(name, Optional.of(value), false);
        } else {
            set(Setting.named(name), value, false);
        }
    }

    /** Without a value it is reset. */
    void setCustom(String name, Optional<String> value, boolean local) {
        value.ifPresent(given -> requireShort(name, given));
        custom = custom.with(name, value.or(() -> initialCustom.get(name)).orElse(""), local);
    }

    String get(String name) {
        return custom.get(name).orElseGet(() -> get(Setting.named(name)));
    }

    private static void requireShort(String name, String value) {
        if (value.length() > LONGEST_VALUE) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "The value of \"%s\" may have at most %d characters.".formatted(name, LONGEST_VALUE));
        }
    }

    void set(Setting setting, String value, boolean local) {
        requireShort(setting.label, value);
        try {
            put(setting, setting == Setting.DATE_STYLE ? changedDateStyle(value) : setting.check.apply(value), local);
        } catch (IllegalArgumentException e) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "invalid value for parameter \"%s\": \"%s\" (%s)".formatted(setting.label, value, e.getMessage()));
        }
    }

    /** The value that RESET gives. */
    String initial(Setting setting) {
        return Setting.MODES.containsKey(setting) ? values.get(Setting.MODES.get(setting)) : initial.get(setting);
    }

    /** All but the role, and the modes of the transaction. */
    void resetAll() {
        custom = custom.backTo(initialCustom);
        initial.forEach((setting, value) -> {
            if (!Setting.MODES.containsKey(setting) && setting != Setting.ROLE) {
                put(setting, value, false);
            }
        });
    }

    String get(Setting setting) {
        return setting == Setting.LOAD_ID ? loadId.text() : values.get(setting);
    }

    void beginTransaction() {
        Setting.MODES.forEach((mode, byDefault) -> values.put(mode, values.get(byDefault)));
    }

    void commit() {
        values.putAll(hidden);
        custom = custom.committed();
        hidden.clear();
    }

    Saved save() {
        long bytes = custom.bytes();
        for (String value : values.values()) {
            bytes += 16 + 2L * value.length();
        }
        return new Saved(new EnumMap<>(values), new EnumMap<>(hidden), custom, bytes);
    }

    void restore(Saved saved) {
        values.putAll(saved.values());
        hidden.clear();
        hidden.putAll(saved.hidden());
        custom = custom.backTo(saved.custom());
    }

    void restoreModes(Saved saved) {
        Setting.MODES.keySet().forEach(mode -> values.put(mode, saved.values().get(mode)));
    }

    /** There is no transaction yet, so a mode can only be meant for all of them. */
    private void startWith(String name, String value) {
        if (CustomSettings.isCustom(name)) {
            set(name, value);
            return;
        }
        Setting setting = Setting.named(name);
        set(Setting.MODES.getOrDefault(setting, setting), value, false);
    }

    private void put(Setting setting, String value, boolean local) {
        if (setting == Setting.LOAD_ID) {
            loadId.set(value, local);
            return;
        }
        if (local) {
            hidden.putIfAbsent(setting, values.get(setting));
        } else {
            hidden.remove(setting);
        }
        values.put(setting, value);
    }
}
