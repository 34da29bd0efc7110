package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Brokers that an administrator lets sources read from, and how to log in to them.
 *
 * @param brokers each as host:port
 * @param grantees those of {@link Grantees} who may have sources on it
 */
public record KafkaConnection(
        long id, String name, List<String> brokers, Map<String, String> options, List<Long> grantees) {
    private static final Set<String> SECRETS = Set.of("password", "secret_key");

    public KafkaConnection {
        options = Collections.unmodifiableMap(new TreeMap<>(options));
    }

    /** Empty if it is not set. */
    public String option(String option) {
        return options.getOrDefault(option, "");
    }

    public boolean isUsableBy(Permissions user) {
        return user.has(User.Role.ADMIN) || grantees.stream().anyMatch(user::actsAs);
    }

    /** Fails with 42501 unless the user may read that topic through it. */
    public void require(Permissions user, String topic) {
        if (!isUsableBy(user)) {
            throw new Refusal(
                    SqlState.NO_PRIVILEGE,
                    "permission denied for connection %s. An admin can GRANT USAGE ON CONNECTION.".formatted(name));
        }
        if (!option("topics").isEmpty() && !matchesAny(option("topics"), topic)) {
            throw new Refusal(
                    SqlState.NO_PRIVILEGE,
                    "permission denied: connection %s is only for the topics %s".formatted(name, option("topics")));
        }
    }

    /** The patterns are separated by commas. Each may have one star, which stands for any text. */
    public static boolean matchesAny(String patterns, String text) {
        for (String pattern : patterns.split(",", -1)) {
            String[] ends = pattern.strip().split("\\*", 2);
            if (ends.length == 1
                    ? text.equals(ends[0])
                    : (text.startsWith(ends[0])
                            && text.substring(ends[0].length()).endsWith(ends[1]))) {
                return true;
            }
        }
        return false;
    }

    KafkaConnection withGrantees(List<Long> changed) {
        return new KafkaConnection(id, name, brokers, options, changed);
    }

    KafkaConnection withoutGrantees(Set<Long> gone) {
        List<Long> kept = new ArrayList<>(grantees);
        kept.removeAll(gone);
        return withGrantees(List.copyOf(kept));
    }

    KafkaConnection withoutSecrets() {
        Map<String, String> shown = new TreeMap<>(options);
        shown.replaceAll((option, value) -> SECRETS.contains(option) ? PortableCatalog.NO_SECRET : value);
        return new KafkaConnection(id, name, brokers, shown, grantees);
    }

    /** Leaves out the options, so that no log can have a password. */
    @Override
    public String toString() {
        return "connection " + name;
    }
}
