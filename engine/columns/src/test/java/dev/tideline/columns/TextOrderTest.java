package dev.tideline.columns;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class TextOrderTest {
    @Test
    void textsCompareAsTheirBytesDo() {
        List<String> characters = List.of("", "a", "b", "é", "\uD7FF", "\uE000", "\uFFFD", "😀", "😁", "𐀀");
        List<String> texts = characters.stream()
                .flatMap(first -> characters.stream().map(first::concat))
                .toList();
        for (String one : texts) {
            for (String other : texts) {
                assertThat(Integer.signum(Values.compare(one, other)))
                        .as("%s and %s", one, other)
                        .isEqualTo(Integer.signum(Arrays.compareUnsigned(one.getBytes(UTF_8), other.getBytes(UTF_8))));
            }
        }
    }
}
