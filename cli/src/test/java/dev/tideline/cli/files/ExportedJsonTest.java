package dev.tideline.cli.files;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.cli.output.OutputFormat;
import dev.tideline.server.copy.RowWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ExportedJsonTest {
    private static final TestTable TABLE = TestTable.of("a jsonb, b json, c jsonb[], d json[]");

    @TempDir
    Path folder;

    @ParameterizedTest
    @EnumSource(names = {"JSON", "PARQUET", "CSV"})
    void nullsAndSpacesLoadBackAsTheyWere(OutputFormat format) throws IOException {
        String[] rows = {
            "null|null|{\"null\",NULL,1}|{NULL,\"null\",\" 1\n\"}",
            "NULL|NULL|NULL|{}",
            "{\"a\": null}| {\r\n\t\"a \\\"  b\": [1,  null]\n}\t|{[null]}|{\" null \"}"
        };
        Path file = folder.resolve("rows");
        try (OutputStream out = Files.newOutputStream(file)) {
            RowWriter writer = format.open(TABLE.columns(), out);
            for (String row : rows) {
                writer.row(Stream.of(row.split("\\|", -1))
                        .map(value -> value.equals("NULL") ? null : value)
                        .toArray(String[]::new));
            }
            writer.finish();
        }

        assertThat(TABLE.rows(file)).containsExactly(rows);
    }

    @Test
    void anotherProgramsNullIsSqls() throws IOException {
        Path file = Files.writeString(
                folder.resolve("rows"), "{\n\t\"a\":\tnull,\n\t\"b\":    null    ,\"c\": [ null ],\t\"d\":\tnull\t}");

        assertThat(TABLE.rows(file)).containsExactly("NULL|NULL|{NULL}|NULL");
    }
}
