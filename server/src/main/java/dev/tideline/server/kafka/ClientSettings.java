package dev.tideline.server.kafka;

import dev.tideline.catalog.state.KafkaConnection;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.ValueText;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The settings of Kafka's client for a connection. No user names one, since many of them load classes or read files. */
public final class ClientSettings {
    /** Of one answer, unless its first batch is larger. */
    static final int FETCH_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 256, 1 << 20, 16 << 20);

    private static final String ADDRESS = "([\\w.-]+|\\[[0-9a-fA-F:]+]):\\d{1,5}";
    private static final List<String> MECHANISMS = List.of("PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512");

    private ClientSettings() {}

    /** Fails with 22023 unless its brokers and its options go together. No message quotes a value. */
    public static void check(KafkaConnection connection) {
        require(
                connection.brokers().stream()
                        .allMatch(broker -> broker.matches(ADDRESS)
                                && Integer.parseInt(broker.substring(broker.lastIndexOf(':') + 1)) < 1 << 16),
                "The brokers must be given as 'host:port, host:port'.");
        require(
                Stream.of("advertised", "topics")
                        .allMatch(option -> connection.option(option).matches("[\\w.:*, \\[\\]-]*")
                                && !connection.option(option).matches(".*\\*[^,]*\\*.*")),
                "advertised and topics are lists with commas, and each entry may have one *.");
        require(
                usesTls(connection) || !(has(connection, "authority") || has(connection, "certificate")),
                "authority and certificate need tls 'true'.");
        require(
                has(connection, "certificate") == has(connection, "secret_key"),
                "A certificate and its secret_key go together.");
        require(
                Stream.of("authority", "certificate")
                        .allMatch(option -> !has(connection, option)
                                || connection.option(option).contains("-----BEGIN CERTIFICATE-----")),
                "authority and certificate take the text of a PEM file, and not its name.");
        require(
                !has(connection, "sasl") || MECHANISMS.contains(mechanism(connection)),
                "sasl is one of " + String.join(", ", MECHANISMS) + ".");
        require(
                has(connection, "sasl") == has(connection, "user")
                        && has(connection, "sasl") == has(connection, "password"),
                "sasl, user and password go together.");
        require(
                (connection.option("user") + connection.option("password"))
                        .chars()
                        .noneMatch(Character::isISOControl),
                "A user and a password can have no control characters.");
    }

    public static boolean usesTls(KafkaConnection connection) {
        return has(connection, "tls") && (long) ValueText.parse(Type.BOOLEAN, connection.option("tls")) != 0;
    }

    static Map<String, Object> of(KafkaConnection connection, String clientId) {
        Map<String, Object> settings = new HashMap<>();
        settings.put("bootstrap.servers", connection.brokers());
        settings.put("client.id", clientId);
        // The offsets are the catalog's. So it joins no group, and never moves by itself.
        settings.put("group.protocol", "classic");
        settings.put("enable.auto.commit", false);
        settings.put("auto.offset.reset", "none");
        settings.put("isolation.level", "read_committed");
        settings.put("allow.auto.create.topics", false);
        settings.put("enable.metrics.push", false);
        settings.put("metric.reporters", List.of());
        // This is how soon it finds new partitions.
        settings.put("metadata.max.age.ms", 2000);
        // Any other request to a broker waits behind a fetch.
        settings.put("fetch.max.wait.ms", 100);
        settings.put("fetch.max.bytes", FETCH_BYTES);
        settings.put("receive.buffer.bytes", -1);
        settings.put("max.poll.records", 2000);
        settings.put("request.timeout.ms", 5000);
        settings.put("socket.connection.setup.timeout.ms", 3000);
        settings.put(
                "security.protocol",
                (has(connection, "sasl") ? "SASL_" : "") + (usesTls(connection) ? "SSL" : "PLAINTEXT"));
        if (has(connection, "authority")) {
            settings.put("ssl.truststore.type", "PEM");
            settings.put("ssl.truststore.certificates", connection.option("authority"));
        }
        if (has(connection, "certificate")) {
            settings.put("ssl.keystore.type", "PEM");
            settings.put("ssl.keystore.certificate.chain", connection.option("certificate"));
            settings.put("ssl.keystore.key", connection.option("secret_key"));
        }
        if (has(connection, "sasl")) {
            settings.put("sasl.mechanism", mechanism(connection));
            settings.put(
                    "sasl.jaas.config",
                    "org.apache.kafka.common.security.%s required username=%s password=%s;"
                            .formatted(
                                    mechanism(connection).equals("PLAIN")
                                            ? "plain.PlainLoginModule"
                                            : "scram.ScramLoginModule",
                                    quoted(connection.option("user")),
                                    quoted(connection.option("password"))));
        }
        return settings;
    }

    private static String quoted(String text) {
        return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }

    private static String mechanism(KafkaConnection connection) {
        return connection.option("sasl").toUpperCase(Locale.ROOT);
    }

    private static boolean has(KafkaConnection connection, String option) {
        return !connection.option(option).isEmpty();
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new SqlException(SqlState.INVALID_PARAMETER, otherwise);
        }
    }
}
