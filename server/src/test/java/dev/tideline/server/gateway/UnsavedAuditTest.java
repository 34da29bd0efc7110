package dev.tideline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.state.AuditEvent;
import dev.tideline.server.gateway.UnsavedAudit.Entries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsavedAuditTest {
    private static final long RUN = 7;

    @TempDir
    Path node;

    @Test
    void theNextRunFindsJustThoseThatWaitedWithTheirNumbers() throws IOException {
        UnsavedAudit file = new UnsavedAudit(node);
        keep(file, 0, 2);
        keep(file, 0, 5);
        assertThat(leftOver()).containsExactly(entries(0, 5));

        file = new UnsavedAudit(node);
        keep(file, 0, 5);
        keep(file, 3, 6);
        keep(file, 3, 6);
        keep(file, 3, 8);
        assertThat(leftOver()).containsExactly(entries(3, 8));

        file = new UnsavedAudit(node);
        keep(file, 0, 5);
        keep(file, 5, 5);
        assertThat(leftOver()).isEmpty();
    }

    @Test
    void afterAFailureAllAreWrittenAgain() throws IOException {
        UnsavedAudit file = new UnsavedAudit(node);
        keep(file, 0, 2);
        Files.delete(node.resolve("unsaved-audit", "7_0.audit"));
        assertThatThrownBy(() -> keep(file, 0, 3)).isInstanceOf(IOException.class);
        keep(file, 0, 4);

        assertThat(leftOver()).containsExactly(entries(0, 4));
    }

    @Test
    void eachAdditionIsSynced() throws IOException {
        UnsavedAudit file = new UnsavedAudit(node);
        keep(file, 0, 1);
        Path syncs = node.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            keep(file, 0, 2);
            recording.stop();
            recording.dump(syncs);
        }
        assertThat(RecordingFile.readAllEvents(syncs))
                .anyMatch(event -> event.hasField("path")
                        && String.valueOf(event.getString("path")).endsWith("7_0.audit"));
    }

    private static void keep(UnsavedAudit file, long firstUnsaved, long end) throws IOException {
        file.keep(firstUnsaved, entries(file.wantedFrom(firstUnsaved), end));
    }

    private List<Entries> leftOver() throws IOException {
        List<Entries> found = new ArrayList<>();
        new UnsavedAudit(node).saveEarlier(found::add);
        return found;
    }

    private static Entries entries(long first, long end) {
        return new Entries(
                RUN,
                first,
                LongStream.range(first, end)
                        .mapToObj(at -> new AuditEvent(
                                at,
                                AuditEvent.Kind.QUERY,
                                1,
                                "ada",
                                "ada",
                                "",
                                0,
                                1,
                                "SELECT ?",
                                List.of(),
                                "",
                                AuditEvent.Cost.NONE,
                                at))
                        .toList());
    }
}
