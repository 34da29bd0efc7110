package dev.tideline.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tideline.catalog.copy.Bookmark;
import dev.tideline.catalog.raft.BookmarkFile;
import dev.tideline.cli.client.ClientSockets;
import dev.tideline.server.access.Protection;
import dev.tideline.server.system.Ports;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.HttpsURLConnection;

/** One node of a {@link LocalCluster}: its files in the cluster's folder, and its process. */
record LocalNode(Path cluster, int number, int sqlPort) {
    static final String HOST = "127.0.0.1";

    private static final Duration LONGEST_EXEC = Duration.ofSeconds(10);

    Path dataDirectory() {
        return file("");
    }

    Path log() {
        return file(".log");
    }

    /** Returns the node's process. Of two commands that come here at once, only the first starts one. */
    ProcessHandle launch(List<String> command) {
        // A process can hold a file's lock only once.
        synchronized (LocalNode.class) {
            try (FileChannel lock = FileChannel.open(cluster.resolve("launch.lock"), CREATE, WRITE)) {
                lock.lock();
                return process().orElseGet(() -> start(command));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private ProcessHandle start(List<String> command) {
        try {
            // The log quotes statements, and so perhaps data.
            log().toFile().createNewFile();
            Files.setPosixFilePermissions(log(), PosixFilePermissions.fromString("rw-------"));
            ProcessBuilder builder = new ProcessBuilder(command);
            builder.environment().remove(Protection.SECRET_VARIABLE);
            // As the script does for a node in the foreground, and for the same reason.
            builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
            Process process = builder.redirectInput(new File("/dev/null"))
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
                    .start();
            Files.writeString(pidFile(), process.pid() + "\n");
            return process.toHandle();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Process ids are reused, so the command line must name this node's folder too. */
    Optional<ProcessHandle> process() {
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()))
                    .filter(process -> commandLine(process).contains(marker()));
        } catch (NoSuchFileException | NumberFormatException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Writes the pid file again if the node runs without one. Nothing would stop it otherwise. */
    void findLostProcess() {
        if (process().isPresent() || !Files.exists(log())) {
            return;
        }
        for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
            ProcessHandle.Info info = process.info();
            if (info.command().orElse("").endsWith("/java")
                    && info.commandLine().orElse("").contains(marker())) {
                try {
                    Files.writeString(pidFile(), process.pid() + "\n");
                    return;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
    }

    private String marker() {
        return NodeResources.marker(dataDirectory()) + " ";
    }

    /** A process has a program and no command line while it changes from one program to the next. One that is ending has neither. */
    private static String commandLine(ProcessHandle process) {
        long deadline = System.nanoTime() + LONGEST_EXEC.toNanos();
        while (true) {
            ProcessHandle.Info info = process.info();
            String line = info.commandLine().orElse("");
            if (!line.isBlank() || info.command().isEmpty() || System.nanoTime() - deadline > 0) {
                return line;
            }
            LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
        }
    }

    /** What it last saved of the catalog. */
    Bookmark bookmark() {
        return new BookmarkFile(dataDirectory().resolve("catalog")).load();
    }

    boolean wasLaunched() {
        return Files.exists(pidFile());
    }

    void forgetProcess() {
        try {
            Files.deleteIfExists(pidFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean answers(String question, boolean secure) {
        try {
            URI uri = URI.create(
                    (secure ? "https://" : "http://") + HOST + ":" + (sqlPort + Ports.HTTP_OFFSET) + "/" + question);
            HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            if (connection instanceof HttpsURLConnection secured) {
                secured.setSSLSocketFactory(ClientSockets.unverified());
                secured.setHostnameVerifier((_, _) -> true);
            }
            connection.setConnectTimeout(1000);
            connection.setReadTimeout(2000);
            int status = connection.getResponseCode();
            connection.disconnect();
            return status == HttpURLConnection.HTTP_OK;
        } catch (IOException e) {
            return false;
        }
    }

    private Path pidFile() {
        return file(".pid");
    }

    private Path file(String ending) {
        return cluster.resolve("node-" + number + ending);
    }
}
