package dev.tideline.server.console;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes a file of the very rows that a page shows. The page sends arrays of JSON: the columns' names, their kinds,
 * their scales, and then each row.
 */
final class ShownRows {
    /** Room for the most that a page holds, with every character escaped. */
    static final int MOST_BYTES = 64 << 20;

    private static final int MOST_COLUMNS = 1 << 14;

    private ShownRows() {}

    static void send(byte[] json, Download.Format format, Browser browser) throws IOException {
        try (JsonParser parser = Console.JSON.createParser(json)) {
            List<Column> columns = columns(parser);
            Download download = new Download(browser, format, columns);
            while (parser.nextToken() != null) {
                download.row(texts(parser, columns.size()));
                browser.count(1);
                browser.stopIfGone();
            }
            download.finish();
        } catch (JacksonException | IllegalArgumentException _) {
            throw malformed();
        }
        browser.report();
        browser.send("final", "");
    }

    private static List<Column> columns(JsonParser parser) throws IOException {
        parser.nextToken();
        String[] names = texts(parser);
        parser.nextToken();
        String[] kinds = texts(parser, names.length);
        parser.nextToken();
        String[] scales = texts(parser, names.length);
        List<Column> columns = new ArrayList<>();
        for (int index = 0; index < names.length; index++) {
            Type.Kind kind = Type.Kind.valueOf(String.valueOf(kinds[index]));
            // Files have any array as its text.
            Type type = kind == Type.Kind.ARRAY
                    ? Type.TEXT_ARRAY
                    : kind == Type.Kind.ENUM || kind == Type.Kind.BPCHAR
                            ? Type.TEXT
                            : Type.of(kind, Type.MAX_PRECISION, Integer.parseInt(scales[index]));
            columns.add(new Column(String.valueOf(names[index]), type, true));
        }
        return columns;
    }

    private static String[] texts(JsonParser parser, int count) throws IOException {
        String[] texts = texts(parser);
        if (texts.length != count) {
            throw malformed();
        }
        return texts;
    }

    private static String[] texts(JsonParser parser) throws IOException {
        if (!parser.isExpectedStartArrayToken()) {
            throw malformed();
        }
        List<String> texts = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (texts.size() == MOST_COLUMNS || !parser.currentToken().isScalarValue()) {
                throw malformed();
            }
            texts.add(parser.getValueAsString());
        }
        return texts.toArray(String[]::new);
    }

    private static SqlException malformed() {
        return new SqlException(SqlState.INVALID_PARAMETER, "These are not the rows of a result.");
    }
}
