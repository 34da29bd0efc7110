package dev.tideline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.tideline.columns.wire.Codec;
import dev.tideline.columns.wire.Shapes;
import dev.tideline.columns.wire.Versions;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** No record that nodes exchange or store changes shape by accident. */
class FormatsTest {
    private static final Path RECORDED = Path.of("src/test/resources/formats");

    /** Where the codecs are whose bytes outlive a process. */
    private static final Set<String> STORING = Set.of("Entry", "Image", "SnapshotFiles", "SavedAggregate");

    private static final String ADVICE = """
            A record has changed shape. If version %d has been released, raise Versions.%s. Then record the shapes:
                mvn -q -pl verify/acceptance -am test -Dtest=FormatsTest -Dsurefire.failIfNoSpecifiedTests=false -Dtideline.record
            """;

    private static final List<JavaField> CODECS = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS).importPackages("dev.tideline").stream()
                    .flatMap(type -> type.getFields().stream())
                    .filter(field -> field.getRawType().isEquivalentTo(Codec.class))
                    .toList();

    @Test
    void messagesHaveTheShapesOfTheirVersion() throws IOException {
        check("WIRE", Versions.WIRE, CODECS);
    }

    @Test
    void storedRecordsHaveTheShapesOfTheirVersion() throws IOException {
        List<JavaField> stored = CODECS.stream()
                .filter(field -> STORING.contains(field.getOwner().getSimpleName()))
                .toList();
        assertThat(stored).extracting(field -> field.getOwner().getSimpleName()).containsAll(STORING);
        check("DISK", Versions.DISK, stored);
    }

    private static void check(String name, int version, List<JavaField> codecs) throws IOException {
        List<String> shapes =
                Shapes.of(codecs.stream().map(FormatsTest::encodedType).toList());
        Path file = RECORDED.resolve(name.toLowerCase() + "-" + version + ".txt");
        if (Boolean.getBoolean("tideline.record")) {
            Files.write(file, shapes);
        }
        List<String> recorded = Files.exists(file) ? Files.readAllLines(file) : List.of();
        List<String> changed =
                shapes.stream().filter(line -> !recorded.contains(line)).toList();
        assertThat(changed).as(ADVICE, version, name).isEmpty();
        assertThat(shapes.size()).as(ADVICE, version, name).isEqualTo(recorded.size());
    }

    private static Type encodedType(JavaField codec) {
        return ((ParameterizedType) codec.reflect().getGenericType()).getActualTypeArguments()[0];
    }
}
