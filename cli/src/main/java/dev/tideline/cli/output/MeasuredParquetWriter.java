package dev.tideline.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tideline.columns.Column;
import dev.tideline.server.copy.RowWriter;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/**
 * For a result with a NUMERIC, whose scale varies by value. A Parquet decimal has one scale, which must be known before
 * the first row. So the rows wait in a temporary file until all have been measured.
 */
final class MeasuredParquetWriter implements RowWriter {
    private static final int NULL = -1;

    private final List<Column> columns;
    private final List<String> names;
    private final OutputStream out;
    private final List<DigitsNeeded> digits;
    private final FileChannel file;
    private final DataOutputStream waiting;
    private long rows;

    MeasuredParquetWriter(List<Column> columns, List<String> names, OutputStream out) throws IOException {
        this.columns = columns;
        this.names = names;
        this.out = out;
        this.digits = columns.stream().map(_ -> new DigitsNeeded()).toList();
        // Its name goes at once, so nothing is left of it however the command ends.
        this.file = FileChannel.open(Files.createTempFile("tideline-export", null), READ, WRITE, DELETE_ON_CLOSE);
        this.waiting = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
    }

    @Override
    public void row(String[] values) throws IOException {
        rows++;
        for (int i = 0; i < values.length; i++) {
            if (values[i] == null) {
                waiting.writeInt(NULL);
                continue;
            }
            if (columns.get(i).type().isNumeric()) {
                digits.get(i).add(new BigDecimal(values[i]));
            }
            byte[] text = values[i].getBytes(UTF_8);
            waiting.writeInt(text.length);
            waiting.write(text);
        }
    }

    @Override
    public void finish() throws IOException {
        waiting.flush();
        try (DataInputStream in =
                new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))))) {
            ParquetWriter parquet = new ParquetWriter(measured(), names, out);
            for (long row = 0; row < rows; row++) {
                String[] values = new String[columns.size()];
                for (int i = 0; i < values.length; i++) {
                    int length = in.readInt();
                    values[i] = length == NULL ? null : new String(in.readNBytes(length), UTF_8);
                }
                parquet.row(values);
                out.flush();
            }
            parquet.finish();
        }
    }

    @Override
    public List<String> notices() {
        List<String> notices = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            if (!digits.get(i).fitsADecimal()) {
                notices.add(
                        "No DECIMAL of 38 digits holds all its values, so \"%s\" is text. For numbers, round it or cast it to DOUBLE PRECISION."
                                .formatted(names.get(i)));
            }
        }
        return notices;
    }

    private List<Column> measured() {
        List<Column> measured = new ArrayList<>(columns);
        for (int i = 0; i < columns.size(); i++) {
            if (columns.get(i).type().isNumeric()) {
                measured.set(i, new Column(names.get(i), digits.get(i).type(), true));
            }
        }
        return measured;
    }
}
