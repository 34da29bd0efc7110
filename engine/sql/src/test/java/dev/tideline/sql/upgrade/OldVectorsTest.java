package dev.tideline.sql.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.wire.Dialects;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.sql.Planner;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views of 55de217c in which a coalesce of vectors meets a vector. */
class OldVectorsTest {
    private static final String VIEW = "SELECT %s AS a FROM (SELECT '5 6'::int2vector AS v) one";

    /** Each {@code #} is a vector that must be sliced. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "coalesce(#, #) = #",
                "coalesce(#, #) IN (#, #)",
                "# NOT IN (#, coalesce(#, #)) OR v IN (v, v)",
                "coalesce(#, #) BETWEEN # AND #",
                "CASE # WHEN coalesce(#, #) THEN 1 WHEN # THEN 2 END",
                "CASE coalesce(#, #) WHEN # THEN 1 END",
                "# < coalesce(#, #) OR v = v OR coalesce(#, #) <> #",
                "CASE WHEN true THEN coalesce(#, #) ELSE # END",
                "CASE WHEN v = v THEN # ELSE CASE WHEN true THEN coalesce(#, #) ELSE # END END = #"
            })
    void aVectorBesideACoalesceIsSlicedToo(String form) {
        assertThat(upgraded(form.replace("#", "v")))
                .isInstanceOfSatisfying(
                        ViewUpgrade.Kept.class,
                        kept -> assertThat(kept.query()).isEqualTo(VIEW.formatted(form.replace("#", " (v)[:]"))));
    }

    private static ViewUpgrade.Outcome upgraded(String value) {
        return ViewUpgrade.of(
                VIEW.formatted(value),
                Dialects.AGGREGATES_IN_CATALOG,
                List.of(),
                new Planner.Context(_ -> Optional.empty(), List.of(), Instant.EPOCH),
                Evaluator::fold);
    }
}
