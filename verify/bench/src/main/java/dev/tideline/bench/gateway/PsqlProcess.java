package dev.tideline.bench.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;

/** One psql, which stays connected. It formats each result, and throws it away. */
final class PsqlProcess implements AutoCloseable {
    private final Process process;
    private final Writer in;
    private final BufferedReader out;

    PsqlProcess(String url) throws IOException {
        process = new ProcessBuilder("psql", "-XqAt", "-o", "/dev/null", url)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        in = process.outputWriter(UTF_8);
        out = process.inputReader(UTF_8);
        ask("SELECT 1", 1);
    }

    /** Throws unless it is final, with so many rows. */
    void ask(String sql, int rows) throws IOException {
        in.write(sql + ";\n\\echo :SQLSTATE :ROW_COUNT\n");
        in.flush();
        String outcome = out.readLine();
        if (!("00000 " + rows).equals(outcome)) {
            throw new IOException(sql + " ended in " + outcome);
        }
    }

    @Override
    public void close() {
        process.destroy();
    }
}
