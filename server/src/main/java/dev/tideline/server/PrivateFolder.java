package dev.tideline.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tideline.columns.DurableFiles;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** A node's folder holds every table's rows and the users' password verifiers. Other local users may read none of it. */
final class PrivateFolder {
    private static final int GROUP_AND_OTHERS = 0077;

    private PrivateFolder() {}

    /** Creates the folder if need be. Closing it to others covers whatever an earlier build left in it, too. */
    static void secure(Path folder) throws IOException {
        Files.setPosixFilePermissions(DurableFiles.createFolders(folder), PosixFilePermissions.fromString("rwx------"));
    }

    /** Sets the process's umask, so that files stay private when they are copied out, as for a backup. */
    static void createOnlyPrivateFiles() {
        Linker linker = Linker.nativeLinker();
        MethodHandle umask = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("umask"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        try {
            int _ = (int) umask.invokeExact(GROUP_AND_OTHERS);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
