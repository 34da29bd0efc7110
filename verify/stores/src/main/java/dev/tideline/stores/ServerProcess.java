package dev.tideline.stores;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A server in a JVM of its own. It prints its port, and ends when its input is closed, so it never outlives a test. */
record ServerProcess(Process process, int port) implements AutoCloseable {
    private static final String PORT = "Listening on port ";

    static ServerProcess start(String mainClass, String... arguments) throws IOException {
        List<String> command = new ArrayList<>();
        try (InputStream jars = requireNonNull(ServerProcess.class.getResourceAsStream("servers.classpath"))) {
            String own = ServerProcess.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toString();
            Collections.addAll(
                    command,
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx512m",
                    "-XX:+UseSerialGC",
                    "--enable-native-access=ALL-UNNAMED",
                    "--sun-misc-unsafe-memory-access=allow",
                    "-Dlogback.configurationFile=dev/tideline/stores/logback.xml",
                    "-cp",
                    Path.of(URI.create(own)) + ":" + new String(jars.readAllBytes(), UTF_8).strip(),
                    mainClass);
        }
        Collections.addAll(command, arguments);
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String line = process.inputReader(UTF_8)
                .lines()
                .filter(text -> text.startsWith(PORT))
                .findFirst()
                .orElseThrow(() -> new IOException(mainClass + " did not start"));
        return new ServerProcess(process, Integer.parseInt(line.substring(PORT.length())));
    }

    /** The server's side. */
    static void serve(int port) throws IOException {
        System.out.println(PORT + port);
        System.in.transferTo(OutputStream.nullOutputStream());
        Runtime.getRuntime().halt(0);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
