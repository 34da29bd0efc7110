package dev.tideline.catalog.raft;

import java.io.IOException;

/** This voter's files are wrong, so starting again with them will not help. */
final class DamagedException extends IOException {
    DamagedException(String message) {
        super(message);
    }
}
