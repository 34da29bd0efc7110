package dev.tideline.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each target's seeds, the inputs that once broke it, and some blind mutations. {@code ./tideline fuzz} is the real search. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RegressionTest {
    private static final int MUTATIONS = 300;

    @ParameterizedTest
    @EnumSource
    void badInputDoesNoHarm(Target.Kind kind) throws Exception {
        // The nodes write here until the process ends, so the folder cannot be deleted after the test.
        Target target = kind.open(Files.createTempDirectory(Path.of("target").toAbsolutePath(), "scratch"));
        List<byte[]> seeds = target.seeds();
        assertThat(seeds).isNotEmpty();
        seeds.forEach(seed -> feed(target, seed));
        try (Stream<Path> findings = Files.list(Path.of("src/test/resources/findings"))) {
            for (Path file : findings.filter(
                            path -> path.getFileName().toString().startsWith(kind + "-"))
                    .toList()) {
                feed(target, Files.readAllBytes(file));
            }
        }
        Random random = new Random(7);
        for (int round = 0; round < MUTATIONS; round++) {
            byte[] seed = seeds.get(random.nextInt(seeds.size()));
            byte[] input = Arrays.copyOf(seed, round % 4 == 0 ? 1 + random.nextInt(seed.length) : seed.length);
            input[random.nextInt(input.length)] = (byte) random.nextInt();
            feed(target, input);
        }
        target.audit();
    }

    private static void feed(Target target, byte[] input) {
        assertThatCode(() -> target.take(input))
                .as(() -> HexFormat.of().formatHex(input))
                .doesNotThrowAnyException();
    }
}
