package dev.tideline.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreAddressTest {
    @Test
    void aUrlHasOneSpelling() {
        assertThat(Stream.of("/lake/a", "/lake/a/", "file:/lake/a", "file:///lake/a")
                        .map(StoreAddress::normalize))
                .containsOnly("file:///lake/a");
        assertThat(Stream.of("s3://b/a", "s3a://b/a/").map(StoreAddress::normalize))
                .containsOnly("s3://b/a");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "/",
                "lake",
                "file://host/lake",
                "/lake/../etc",
                "/lake//a",
                "s3://",
                "s3://k:s@b/a",
                "http://b/a"
            })
    void otherUrlsAreRefused(String url) {
        assertThatThrownBy(() -> StoreAddress.normalize(url)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void aKeyLiesBeneathTheRoot() {
        StoreAddress lake = StoreAddress.folder(Path.of("/lake"));
        assertThat(lake.keyOf("file:/lake/t/a.parquet")).contains("t/a.parquet");
        assertThat(lake.keyOf("/lake/")).contains("");
        assertThat(lake.keyOf("/lake-private/a")).isEmpty();
    }
}
