package dev.tideline.cli.files;

import dev.tideline.columns.ByteBuilder;
import dev.tideline.columns.JsonNormalizer;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Utf8;
import dev.tideline.columns.Utf8Span;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.commons.io.input.BOMInputStream;

/** Cuts a JSON file into its rows: objects that follow each other, as in JSON lines, or the objects of one array. */
final class JsonObjects {
    private static final int BUFFER_BYTES = 1 << 16;

    private final InputStream in;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private final ByteBuilder object = new ByteBuilder();
    private int at;
    private int end;
    private long line = 1;
    private long firstLine = 1;

    private JsonObjects(InputStream in) {
        this.in = in;
    }

    /** @param out is given sound objects, each of which lasts until the next. Its errors are placed in the file. */
    static void read(Path file, DataFiles.Content content, Consumer<Utf8Span> out) throws IOException {
        try (InputStream in =
                BOMInputStream.builder().setInputStream(content.open()).get()) {
            JsonObjects objects = new JsonObjects(in);
            try {
                objects.readAll(out);
            } catch (SqlException e) {
                throw new SqlException(
                        e.state(), "%s, line %d: %s".formatted(file, objects.firstLine, e.getMessage()), e);
            }
        }
    }

    private void readAll(Consumer<Utf8Span> out) throws IOException {
        if (!accept('[')) {
            while (peek() >= 0) {
                out.accept(readObject());
            }
            return;
        }
        if (peek() != ']') {
            do {
                out.accept(readObject());
            } while (accept(','));
        }
        if (!accept(']') || peek() >= 0) {
            throw new SqlException(SqlState.BAD_COPY_FORMAT, "the file is not one whole array of objects");
        }
    }

    private Utf8Span readObject() throws IOException {
        if (peek() != '{') {
            throw new SqlException(
                    SqlState.BAD_COPY_FORMAT, "each row must be a JSON object, in UTF-8, whose keys name columns");
        }
        object.truncate(0);
        int depth = 0;
        boolean inString = false;
        boolean escaped = false;
        boolean whole = false;
        while (!whole && fill()) {
            int from = at;
            for (; at < end && !whole; at++) {
                byte next = buffer[at];
                line += next == '\n' ? 1 : 0;
                if (inString) {
                    // No string has a line break, so a missing quote spoils only its own line.
                    whole = next == '\n';
                    inString = escaped || next != '"';
                    escaped = !escaped && next == '\\';
                } else {
                    inString = next == '"';
                    depth += next == '{' ? 1 : next == '}' ? -1 : 0;
                    whole = depth == 0;
                }
            }
            object.add(buffer, from, at);
        }
        Utf8.check(object.span().bytes(), 0, object.size());
        return JsonNormalizer.check(object.span());
    }

    private boolean accept(char mark) throws IOException {
        boolean found = peek() == mark;
        at += found ? 1 : 0;
        return found;
    }

    /** The next byte that is not a space, or a negative number at the end. */
    private int peek() throws IOException {
        for (; fill() && Character.isWhitespace(buffer[at]); at++) {
            line += buffer[at] == '\n' ? 1 : 0;
        }
        firstLine = line;
        return at < end ? Byte.toUnsignedInt(buffer[at]) : -1;
    }

    private boolean fill() throws IOException {
        if (at == end) {
            end = in.readNBytes(buffer, 0, buffer.length);
            at = 0;
        }
        return at < end;
    }
}
