package dev.tideline.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class DeclarationsTest {
    @Test
    void noTwoFunctionsShareASqlName() {
        assertThat(Arrays.stream(Function.values())
                        .flatMap(function -> function.declaration().signature().stream())
                        .flatMap(signature -> signature.names().stream()))
                .contains("cbrt", "substr")
                .doesNotHaveDuplicates();
    }
}
