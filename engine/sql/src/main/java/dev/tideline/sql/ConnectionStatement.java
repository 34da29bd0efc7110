package dev.tideline.sql;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A statement about the Kafka brokers that sources may read from. */
public sealed interface ConnectionStatement {
    List<String> OPTIONS = List.of(
            "advertised", "topics", "tls", "authority", "certificate", "secret_key", "sasl", "user", "password");

    /** CREATE, or else ALTER, which leaves alone what it does not give. An empty value unsets an option. */
    record Define(String name, boolean isNew, Optional<String> brokers, Map<String, String> options)
            implements ConnectionStatement {
        @Override
        public String toString() {
            return "(hidden)";
        }
    }

    record Drop(String name, boolean ifExists) implements ConnectionStatement {}

    /** A REVOKE, unless {@code granted}. */
    record Grant(String name, List<String> grantees, boolean granted) implements ConnectionStatement {}
}
