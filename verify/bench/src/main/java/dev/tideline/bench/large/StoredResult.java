package dev.tideline.bench.large;

import dev.tideline.bench.workload.Template;

/** The untimed statements around a query that writes a table. */
record StoredResult(String table, boolean isInsert) {
    /** Null if the query writes nothing. */
    static StoredResult of(Template.Instance query) {
        return query.template().kind().equals("stored")
                ? new StoredResult(query.template().name(), query.sql().startsWith("INSERT"))
                : null;
    }

    String preparation() {
        String create = "; CREATE TABLE %s (shipment_id BIGINT, customer_id INTEGER, depot_id INTEGER)".formatted(table)
                + " PARTITION BY HASH (shipment_id) PARTITIONS 32";
        return removal() + (isInsert ? create : "");
    }

    String checksum() {
        return "SELECT COUNT(*), SUM((shipment_id * 31 + customer_id * 17 + depot_id) % 999983) FROM " + table;
    }

    String removal() {
        return "DROP TABLE IF EXISTS " + table;
    }
}
