package dev.tideline.cli;

import dev.tideline.columns.wire.Versions;
import picocli.CommandLine.IVersionProvider;

/** What {@code --version} prints. The formats tell an operator whether an upgrade needs a full stop. */
final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
        return new String[] {
            "Tideline %s, build %s"
                    .formatted(
                            Main.class.getPackage().getImplementationVersion(), System.getProperty("tideline.build")),
            "WIRE %d, DISK %d, REVISION %d".formatted(Versions.WIRE, Versions.DISK, Versions.REVISION)
        };
    }
}
