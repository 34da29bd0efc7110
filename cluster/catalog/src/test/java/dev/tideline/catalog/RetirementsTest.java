package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Retirements;
import dev.tideline.catalog.state.Retirements.RetiredFile;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.catalog.state.Upload;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetirementsTest {
    @Test
    void theRecordOfThePastNamesEachFileThatWasRetired(@TempDir Path directory) throws Exception {
        try (var cluster = new CatalogCluster(directory, 1).startAll()) {
            ReplicatedCatalog node = cluster.node(0);
            node.submit(new Command.KeepPast()).orThrow();
            Path past = cluster.disk(0).resolve("past");
            await(() ->
                    Files.exists(past) && CatalogCluster.files(past).findAny().isPresent());
            load(node, cluster.create(0, "stays"));
            long start = node.read().version();
            List<RetiredFile> retired = new ArrayList<>();
            for (String name : List.of("first", "second")) {
                long table = cluster.create(0, name);
                Segment file = load(node, table);
                long version =
                        node.submit(new Command.DropTable(name)).orThrow().version();
                retired.add(new RetiredFile(file.id(), file.checksum(), version));
            }
            long middle = retired.getFirst().version();
            long end = node.read().version();

            assertThat(node.retiredAfter(start, end)).contains(new Retirements(retired, end));
            assertThat(node.retiredAfter(start, middle)).contains(new Retirements(retired.subList(0, 1), middle));
            assertThat(node.retiredAfter(middle, end)).contains(new Retirements(retired.subList(1, 2), end));
            assertThat(node.retiredAfter(0, end)).as("from before the record").isEmpty();
        }
    }

    private static Segment load(ReplicatedCatalog node, long table) {
        long upload = node.submit(new Command.BeginUpload(0)).orThrow().id();
        var statistics = List.of(new ColumnStatistics(1L, 1L, 1, 0, 1));
        var file = new Segment(Upload.segmentId(upload, 0), upload, 0, 1, 1, statistics, List.of(0));
        List<TransactionStep> steps = List.of(new TransactionStep.Append(table, List.of(file)));
        node.submit(new Command.CommitTransaction(upload, steps, 0, Optional.empty()))
                .orThrow();
        return file;
    }
}
