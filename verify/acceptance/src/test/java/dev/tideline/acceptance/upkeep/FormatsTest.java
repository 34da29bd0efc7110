package dev.tideline.acceptance.upkeep;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.tideline.columns.wire.Codec;
import dev.tideline.columns.wire.Shape;
import dev.tideline.columns.wire.Shapes;
import dev.tideline.columns.wire.Versions;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Records that nodes exchange or store only ever grow: no tag is dropped, moved, reused or given another type. */
class FormatsTest {
    private static final Path RECORDED = Path.of("src/test/resources/formats");

    private static final String BROKEN = """
            Other builds could not read these any more. Add components at the end of a record, remove nothing, and give
            what you rename a @WireName. If no build with these shapes has been released, delete %s and record again.
            """;

    private static final String GROWN = """
            These have grown compatibly. Record them, so that later builds are held to them too:
                mvn -q -pl verify/acceptance -am test -Dtest=FormatsTest -Dtideline.record
            """;

    private static final List<Field> CODECS = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS).importPackages("dev.tideline").stream()
                    .flatMap(type -> type.getFields().stream())
                    .filter(field -> field.getRawType().isEquivalentTo(Codec.class))
                    .map(JavaField::reflect)
                    .toList();

    @Test
    void messagesOnlyGrow() throws IOException {
        check(
                "wire-" + Versions.WIRE,
                CODECS.stream().filter(field -> !isStored(field)).toList());
    }

    @Test
    void storedRecordsOnlyGrow() throws IOException {
        check(
                "disk-" + Versions.DISK,
                CODECS.stream().filter(FormatsTest::isStored).toList());
    }

    private static void check(String version, List<Field> codecs) throws IOException {
        Path file = RECORDED.resolve(version + ".txt");
        List<Shape> recorded = Files.exists(file)
                ? Files.readAllLines(file).stream().map(Shape::parse).toList()
                : List.of();
        List<Shape> shapes =
                Shapes.of(codecs.stream().map(FormatsTest::encodedType).toList());
        Map<String, Shape> byKey = shapes.stream().collect(toMap(Shape::key, shape -> shape));
        assertThat(recorded.stream().filter(old -> !(byKey.get(old.key()) instanceof Shape now && now.grewFrom(old))))
                .as(BROKEN, file)
                .isEmpty();
        if (Boolean.getBoolean("tideline.record")) {
            Files.write(file, shapes.stream().map(Shape::toString).toList());
        } else {
            assertThat(shapes.stream().filter(shape -> !recorded.contains(shape)))
                    .as(GROWN)
                    .isEmpty();
        }
    }

    /** Making the codec also shows that no two names share a tag. */
    private static boolean isStored(Field codec) {
        try {
            codec.setAccessible(true);
            return ((Codec<?>) codec.get(null)).isStored();
        } catch (IllegalAccessException impossible) {
            throw new AssertionError(impossible);
        }
    }

    private static Type encodedType(Field codec) {
        return ((ParameterizedType) codec.getGenericType()).getActualTypeArguments()[0];
    }
}
