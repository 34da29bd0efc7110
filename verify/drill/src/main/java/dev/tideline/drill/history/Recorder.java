package dev.tideline.drill.history;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes a history as it happens, and owns its clock. */
public final class Recorder implements AutoCloseable {
    private final long originMicros = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
    private final BufferedWriter out;

    public Recorder(Path file) throws IOException {
        out = Files.newBufferedWriter(file);
    }

    public long now() {
        return originMicros + System.nanoTime() / 1000;
    }

    public synchronized void add(Event event) {
        try {
            out.write(ClientHistory.JSON.writeValueAsString(event));
            out.newLine();
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}
