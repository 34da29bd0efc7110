package dev.tideline.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.plan.function.Declaration;
import dev.tideline.plan.function.MathFunctions;
import dev.tideline.plan.function.TextFunctions;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeclarationsTest {
    @Test
    void eachDeclarationBelongsToTheFunctionOfItsName() throws IllegalAccessException {
        for (Class<?> family : List.of(MathFunctions.class, TextFunctions.class)) {
            assertThat(family.getFields()).isNotEmpty();
            for (Field field : family.getFields()) {
                Declaration listed = Function.valueOf(field.getName()).declaration();
                assertThat(listed).as(field.getName()).isSameAs(field.get(null));
            }
        }
    }

    @Test
    void noTwoFunctionsShareASqlName() {
        assertThat(Arrays.stream(Function.values())
                        .flatMap(function -> function.declaration().signature().stream())
                        .flatMap(signature -> signature.names().stream()))
                .contains("cbrt", "substr")
                .doesNotHaveDuplicates();
    }
}
