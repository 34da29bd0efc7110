package dev.tideline.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.algebra.Law;
import dev.tideline.algebra.defined.Definition;
import dev.tideline.algebra.defined.Formula;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ProverProcessTest {
    private static final Duration PLENTY = Duration.ofMinutes(5);
    private static final List<Column> NUMBER = List.of(new Column("x", Type.BIGINT, true));
    private static final Formula FIRST = new Formula.Variable(0);
    private static final Definition SUM = new Definition(
            "total",
            NUMBER,
            NUMBER,
            List.of(FIRST),
            List.of(Formula.apply(Formula.Operation.ADD, FIRST, new Formula.Variable(1))),
            FIRST,
            Type.BIGINT);

    @AfterEach
    void noChildIsLeft() {
        assertThat(ProcessHandle.current().children()).isEmpty();
    }

    @Test
    void aSumGetsTheLawsOfTheBuiltInOne() {
        assertThat(ProverProcess.prove(SUM, PLENTY, () -> {}).laws())
                .containsExactly(Law.ASSOCIATIVE, Law.COMMUTATIVE, Law.IDENTITY, Law.SPECIFIED, Law.FOLLOWS_SIGN);
    }

    @Test
    void runningOutOfTimeProvesNothing() {
        Defined answer = ProverProcess.prove(SUM, Duration.ZERO, () -> {});
        assertThat(answer.laws()).isEmpty();
        assertThat(answer.objection()).contains("out of time");
    }

    @Test
    void aCrashProvesNothing() {
        Defined answer = ProverProcess.prove(
                SUM, PLENTY, () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly));
        assertThat(answer.laws()).isEmpty();
        assertThat(answer.objection()).contains("crashed");
    }

    @Test
    void aProofCanBeCancelled() {
        assertThatThrownBy(() -> ProverProcess.prove(SUM, PLENTY, () -> {
                    throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);
    }
}
