package dev.tideline.bench.large;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a cluster's processes have read and written, by Linux's count.
 *
 * @param read from files, whether or not the operating system had them cached
 * @param fetched from the disk itself
 */
record FileTraffic(long read, long fetched) {
    static FileTraffic of(List<ProcessHandle> nodes) throws IOException {
        Map<String, Long> totals = new HashMap<>();
        for (ProcessHandle node : nodes) {
            for (String line : Files.readAllLines(Path.of("/proc/" + node.pid() + "/io"))) {
                String[] parts = line.split(": ");
                totals.merge(parts[0], Long.parseLong(parts[1]), Long::sum);
            }
        }
        // rchar and wchar count sockets too. What one node sends, another receives, so that part cancels.
        long written = totals.get("write_bytes");
        long sent = totals.get("wchar") - written;
        return new FileTraffic(totals.get("rchar") - sent, totals.get("read_bytes"));
    }

    FileTraffic since(FileTraffic earlier) {
        return new FileTraffic(read - earlier.read, fetched - earlier.fetched);
    }
}
