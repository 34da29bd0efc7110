package dev.tideline.server.session;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One session's settings. */
public final class Settings {
    /** The "options" that a client may send on connecting: {@code -c name=value} or {@code --name=value}. */
    private static final Pattern OPTION = Pattern.compile("(?:-c\\s*|--)([^=\\s]+)=((?:\\\\.|[^\\s\\\\])*+)");

    private static final int LONGEST_VALUE = 4096;

    private final Map<Setting, String> initial = new EnumMap<>(Setting.class);
    private final Map<Setting, String> values = new EnumMap<>(Setting.class);

    private LoadId loadId = new LoadId();

    Settings(Map<String, String> startup) {
        for (Setting setting : Setting.values()) {
            values.put(setting, setting.initial);
        }
        startup.forEach((name, value) -> {
            if (name.equals("options")) {
                for (Matcher option = OPTION.matcher(value); option.find(); ) {
                    set(option.group(1).replace('-', '_'), option.group(2).replaceAll("\\\\(.)", "$1"));
                }
            } else {
                set(name, value);
            }
        });
        initial.putAll(values);
        // A load id is for one write. RESET must not bring it back for another.
        initial.put(Setting.LOAD_ID, "");
    }

    public Duration partitionDeadline() {
        return Setting.duration(values.get(Setting.PARTITION_DEADLINE));
    }

    public boolean allBarriers() {
        return values.get(Setting.BARRIERS).equals("all");
    }

    public boolean hedging() {
        return values.get(Setting.HEDGING).equals("on");
    }

    public double taskFailureRate() {
        return Double.parseDouble(values.get(Setting.TASK_FAILURE_RATE));
    }

    /** Zero if the client wants no reports. */
    public Duration progressInterval() {
        return Setting.duration(values.get(Setting.PROGRESS));
    }

    public Duration statementTimeout() {
        return Setting.duration(values.get(Setting.STATEMENT_TIMEOUT));
    }

    /** Each SET of the id starts a new one. */
    LoadId loadId() {
        return loadId;
    }

    /** The settings that the protocol announces to clients. */
    public Map<String, String> reported() {
        Map<String, String> reported = new LinkedHashMap<>();
        Setting.REPORTED.forEach(setting -> reported.put(setting.label, values.get(setting)));
        return reported;
    }

    void set(String name, String value) {
        Setting setting = Setting.named(name);
        if (value.length() > LONGEST_VALUE) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "The value of \"%s\" may have at most %d characters.".formatted(setting.label, LONGEST_VALUE));
        }
        try {
            values.put(setting, setting.check.apply(value));
            loadId = setting == Setting.LOAD_ID ? new LoadId() : loadId;
        } catch (IllegalArgumentException e) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "invalid value for parameter \"%s\": \"%s\" (%s)".formatted(setting.label, value, e.getMessage()));
        }
    }

    void reset(String name) {
        if (name.equals("all")) {
            values.putAll(initial);
        } else {
            values.put(Setting.named(name), initial.get(Setting.named(name)));
        }
    }

    String get(Setting setting) {
        return values.get(setting);
    }
}
