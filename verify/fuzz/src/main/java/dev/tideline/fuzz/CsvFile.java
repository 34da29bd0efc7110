package dev.tideline.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;

/** CSV files, plain or gzipped. COPY uses the same reader, and {@link SqlPort} tries its other options. */
record CsvFile(Path scratch) implements Target {
    @Override
    public List<byte[]> seeds() throws IOException {
        byte[] plain = (Sample.ROW + "\r\n,,,,,,,,\n" + Sample.ROW).getBytes(UTF_8);
        var zipped = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(zipped)) {
            out.write(plain);
        }
        return List.of(
                plain,
                zipped.toByteArray(),
                "\uFEFFs,t,f\n\"two\nlines\",2026-01-02T03:04:05+01:00,NaN\n".getBytes(UTF_8),
                "n,w,d\n1e3,-.5,0001-01-01 BC\n".getBytes(UTF_8));
    }

    @Override
    public void take(byte[] input) throws IOException {
        Sample.load(scratch.resolve(input.length > 0 && input[0] == 0x1f ? "input.csv.gz" : "input.csv"), input);
    }
}
