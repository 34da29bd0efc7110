package dev.tideline.server;

import dev.tideline.columns.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes {@code --trust-disk} good for one override. Once a node has served under it, it is ignored until a start without it, so
 * a flag that is left in a script gives up no later write. See journal/bugs/catalog/trust-disk-left-in-a-script.md.
 */
public final class TrustDiskMark {
    private static final Logger LOG = LoggerFactory.getLogger(TrustDiskMark.class);

    public static final String IGNORED = "This node ignores --trust-disk, since it has already served under it."
            + " For another override, start it once without the flag, and then again with it.";

    private final Path file;
    private final boolean isGiven;
    private final boolean isSpent;

    TrustDiskMark(Path folder, boolean isGiven) throws IOException {
        this.file = folder.resolve("has-used-trust-disk");
        this.isGiven = isGiven;
        if (!isGiven) {
            DurableFiles.delete(file);
        }
        this.isSpent = Files.exists(file);
        if (isSpent) {
            LOG.warn(IGNORED);
        }
    }

    boolean allowsOverride() {
        return isGiven && !isSpent;
    }

    String explain(String wait) {
        return isSpent ? wait + " " + IGNORED : wait;
    }

    /** Call before the node serves. */
    void spend() {
        try {
            if (allowsOverride()) {
                DurableFiles.mark(file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Could not note that --trust-disk has been used", e);
        }
    }
}
