package dev.tideline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.cli.salvage.Inventory;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A catalog that is put back may list fresh segments that have since been dealt. No node can make those again. */
class OverrideAfterADealTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT);
    private static final Table TABLE = new Table(1, "t", List.of(new Column("k", Type.BIGINT, true)), List.of(), 1);

    @TempDir
    Path storage;

    @Test
    void salvageTakesEachRowOnceWhicheverFreshFilesAreLeft() throws IOException {
        write("segments", 1, 0, 1, 2, 3);
        write("set-aside", 2, 4, 5, 6, 7);
        // The commit of 8 and 9 was dealt with those two, and its file has been deleted. That of 10 and 11 came too
        // late.
        write("set-aside", 4, 10, 11);
        write("set-aside", 5, 0, 2, 4, 6, 8);
        write("set-aside", 6, 1, 3, 5, 7, 9);

        Inventory inventory = new Inventory(List.of(storage), TABLE, Set.of(1L));

        assertThat(inventory.distinct().stream().map(item -> item.file().id())).containsExactlyInAnyOrder(4L, 5L, 6L);
    }

    @Test
    void aFreshFileStaysIfSomeOfItsRowsAreNowhereElse() throws IOException {
        write("segments", 1, 0, 1, 2, 3);
        write("set-aside", 5, 0, 2);

        Inventory inventory = new Inventory(List.of(storage), TABLE, Set.of(1L));

        assertThat(inventory.distinct().stream().map(item -> item.file().id())).containsExactly(1L);
    }

    private void write(String folder, long id, long... values) throws IOException {
        EncodedSegment file = SegmentWriter.encode(
                TYPES,
                List.of(Batch.ofRows(
                        TYPES, LongStream.of(values).mapToObj(List::of).toList())));
        Files.write(
                Files.createDirectories(storage.resolve(folder))
                        .resolve("%016x-%016x.segment".formatted(id, file.checksum())),
                file.bytes());
    }
}
