package dev.tideline.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class DeclarationsTest {
    @Test
    void noTwoFunctionsShareASqlNameAndItsTypes() {
        assertThat(Arrays.stream(Function.values())
                        .flatMap(function -> function.declaration().signatures().stream())
                        .flatMap(signature -> signature.names().stream().map(name -> name + signature.parameters())))
                .contains("cbrt[Exactly[type=DOUBLE PRECISION]]")
                .doesNotHaveDuplicates();
    }
}
