package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.server.copy.RecordReader;
import dev.tideline.server.copy.RecordWriter;
import dev.tideline.sql.Statement.CopyFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LongRecordTest {
    private static final CopyFormat CSV = new CopyFormat(true, false, ',', "", '"', '"');

    @Test
    @KnownIssue(name = "csv-with-a-huge-value-cannot-be-loaded", failsWith = "a record is longer than 16 MB")
    void whatIsExportedAsCsvCanBeReadBack() throws IOException {
        byte[] value = new byte[17 << 20];
        Arrays.fill(value, (byte) 'a');
        byte[] line = new RecordWriter(CSV).line(new byte[][] {value});

        RecordReader records = new RecordReader(new ByteArrayInputStream(line), CSV);
        assertThat(records.next()).isTrue();
        assertThat(records.end(0)).isEqualTo(value.length);
    }
}
