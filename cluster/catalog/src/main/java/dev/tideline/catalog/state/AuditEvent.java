package dev.tideline.catalog.state;

import java.util.List;

/**
 * One entry of the audit trail. It holds no constant and no password.
 *
 * @param user who logged in; empty if a login named nobody
 * @param role whose rights counted
 * @param sqlState empty if it succeeded
 */
public record AuditEvent(
        long atMicros,
        Kind kind,
        long userId,
        String user,
        String role,
        String address,
        int node,
        int pid,
        String text,
        List<String> tables,
        String sqlState,
        Cost cost,
        long keptUntilMicros) {
    public enum Kind {
        LOGIN,
        DEFINITION,
        QUERY,
        WRITE,
        /** Stands for others that found no room. */
        LOST
    }

    public record Cost(long rows, long elapsedMicros, long processorMicros) {
        public static final Cost NONE = new Cost(0, 0, 0);
    }

    public AuditEvent withTables(List<String> changed, Cost itsCost) {
        return new AuditEvent(
                atMicros,
                kind,
                userId,
                user,
                role,
                address,
                node,
                pid,
                text,
                changed,
                sqlState,
                itsCost,
                keptUntilMicros);
    }

    public AuditEvent withText(String changed) {
        return new AuditEvent(
                atMicros,
                kind,
                userId,
                user,
                role,
                address,
                node,
                pid,
                changed,
                tables,
                sqlState,
                cost,
                keptUntilMicros);
    }
}
