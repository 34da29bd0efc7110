package dev.tideline.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.tideline.catalog.state.FileLocation;
import dev.tideline.catalog.state.ForeignFiles;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.text.ValueText;
import dev.tideline.files.parquet.ColumnDecoder;
import dev.tideline.files.parquet.ParquetEncoder;
import dev.tideline.files.parquet.ParquetFile;
import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.StoreAddress;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What catalogs and writers other than Spark's do. One mock serves fixed pages, as a catalog and as a bucket. */
class IcebergVariantsTest {
    private final Map<String, String> pages = new ConcurrentHashMap<>();
    private HttpServer server;

    @TempDir
    Path root;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 8, "/", exchange -> {
            try (exchange) {
                byte[] page = pages.getOrDefault(exchange.getRequestURI().getPath(), "")
                        .getBytes(UTF_8);
                exchange.getResponseHeaders().add("ETag", "1");
                if (page.length == 0 || exchange.getRequestMethod().equals("HEAD")) {
                    exchange.getResponseHeaders().add("Content-Length", Integer.toString(page.length));
                    exchange.sendResponseHeaders(page.length == 0 ? 404 : 200, -1);
                } else {
                    exchange.sendResponseHeaders(200, page.length);
                    exchange.getResponseBody().write(page);
                }
            }
        });
        server.start();
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            true  | {} | 'read-restrictions': {}
            true  | {} | 'read-restrictions': {'required-column-projections': [], 'required-row-filter': null}
            false | {} | 'read-restrictions': {'required-row-filter': {'type': 'false'}}
            false | {} | 'read-restrictions': {'required-row-filter': false}
            false | {} | 'read-restrictions': {'required-column-projections': [{'field-id': 1}]}
            false | {} | 'read-restrictions': {'of-a-later-kind': 1}
            false | {} | 'config': {'scan-planning-mode': 'server'}
            false | {'defaults': {'scan-planning-mode': 'server'}} | 'config': {}
            false | {'overrides': {'scan-planning-mode': 'SERVER'}} | 'config': {}
            true  | {'overrides': {'scan-planning-mode': 'server'}} | 'config': {'scan-planning-mode': 'client'}
            """)
    void aTableThatItsCatalogRestrictsIsRefused(boolean isRead, String config, String beside) throws IOException {
        Schema schema = new Schema(Types.NestedField.optional(1, "x", Types.LongType.get()));
        TableMetadata table =
                TableMetadata.newTableMetadata(schema, PartitionSpec.unpartitioned(), root + "/t", Map.of());
        pages.put("/v1/config", config.replace('\'', '"'));
        pages.put(
                "/v1/namespaces/db/tables/t",
                "{%s, \"metadata\": %s}".formatted(beside.replace('\'', '"'), TableMetadataParser.toJson(table)));
        IcebergMetadata metadata = new IcebergMetadata(lake(StoreAddress.folder(root)));

        if (isRead) {
            assertThat(metadata.inCatalog("db.t").uuid()).isEqualTo(table.uuid());
        } else {
            assertThatThrownBy(() -> metadata.inCatalog("db.t"))
                    .isInstanceOfSatisfying(
                            SqlException.class,
                            refusal -> assertThat(refusal.state()).isEqualTo(SqlState.NOT_SUPPORTED));
        }
    }

    @Test
    void aStructWhoseFieldHasBecomeADoubleIsNotReadAsBefore() {
        Lake.Definition then = withField(Types.FloatType.get()).define(List.of());
        Table table = new Table(1, "t", then.columns(), List.of(), 1);
        IcebergTable now = withField(Types.DoubleType.get());

        assertThatThrownBy(() -> now.list(table, then.files())).hasMessageContaining("changed its type");
        assertThatThrownBy(() -> now.define(then.columns())).hasMessageContaining("DOUBLE");
    }

    private IcebergTable withField(org.apache.iceberg.types.Type type) {
        Schema schema = new Schema(
                Types.NestedField.optional(1, "x", Types.StructType.of(Types.NestedField.optional(2, "r", type))));
        TableMetadata table = TableMetadata.buildFrom(
                        TableMetadata.newTableMetadata(schema, PartitionSpec.unpartitioned(), root + "/t", Map.of()))
                .assignUUID(new UUID(0, 1).toString())
                .build();
        return new IcebergTable(lake(StoreAddress.folder(root)), ForeignFiles.Kind.ICEBERG_FOLDER, "t", table);
    }

    @Test
    void twoSlashesLeadToTheFileThatIsThereAndNeverOutOfTheLocation() {
        LakeFiles bucket = lake(new StoreAddress("s3://b/lake", url(), "here", "a", "s"));
        pages.putAll(Map.of("/b/lake/t/data/hadoop", "1", "/b/lake/t//data/iceberg", "12", "/b/lake//root", "123"));

        assertThat(List.of("s3a://b/lake/t//data/hadoop", "s3://b/lake/t//data/iceberg", "s3://b/lake//root"))
                .map(url -> bucket.find(bucket.keyOf(url)).orElseThrow().size())
                .containsExactly(1L, 2L, 3L);
        assertThat(lake(StoreAddress.folder(root)).keyOf("file://" + root + "//t///a"))
                .isEqualTo("t/a");
        assertThatThrownBy(() -> bucket.keyOf("s3://b//other/a")).hasMessageContaining("lies outside");
        assertThatThrownBy(() -> bucket.keyOf("s3://b/lake//../other/a")).hasMessageContaining("\"..\"");
    }

    @Test
    void theTablesSchemaOverridesAFilesMarks() throws IOException {
        String uuid = "00010203-0405-0607-0809-0a0b0c0d0e0f";

        assertThat(readAs(Type.UUID, Type.UUID, uuid)).isEqualTo(uuid);
        assertThat(readAs(Type.TIMESTAMP, Type.TIMESTAMPTZ, "2026-01-02 03:04:05+00"))
                .isEqualTo("2026-01-02 03:04:05");
        assertThat(readAs(Type.TIMESTAMPTZ, Type.TIMESTAMP, "2026-01-02 03:04:05"))
                .isEqualTo("2026-01-02 03:04:05+00");
    }

    /** A UUID loses its mark. */
    private String readAs(Type declared, Type written, String value) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetEncoder encoder = new ParquetEncoder(List.of(new Column("x", written, true)), bytes, 1 << 20);
        encoder.write(Batch.ofRows(List.of(written), List.of(List.of(ValueText.parse(written, value)))));
        encoder.finish();
        LakeFiles lake = lake(StoreAddress.folder(root));
        lake.store().put("a.parquet", bytes.toByteArray());
        ParquetFile file = lake.footer(lake.find("a.parquet").orElseThrow()).file();
        file.fields().getFirst().schema().setField_id(1);
        if (written.equals(Type.UUID)) {
            file.fields().getFirst().schema().unsetLogicalType();
        }

        Column column = new Column("x", declared, true);
        ParquetFile.Field field =
                new FileFields("a.parquet", file, true).find("1", column).orElseThrow();
        return ValueText.format(
                declared,
                ColumnDecoder.of(file, file.rowGroups().getFirst(), field, column)
                        .next(1)
                        .get(0));
    }

    private String url() {
        return "http://localhost:" + server.getAddress().getPort();
    }

    private LakeFiles lake(StoreAddress address) {
        var catalog = new FileLocation.RestCatalog(url(), "", "");
        return new LakeFiles(
                new FileLocation(1, "lake", address, false, Optional.of(catalog), false),
                ObjectStore.open(address),
                new ChunkCache(1 << 20),
                Duration.ofMinutes(1));
    }
}
