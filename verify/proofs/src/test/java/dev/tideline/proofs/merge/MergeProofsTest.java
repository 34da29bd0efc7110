package dev.tideline.proofs.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.microsoft.z3.BitVecExpr;
import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import dev.tideline.algebra.Law;
import dev.tideline.algebra.ProvedLaws;
import dev.tideline.algebra.fold.Sums;
import dev.tideline.algebra.term.Fold;
import dev.tideline.algebra.term.Term;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MergeProofsTest {
    @Test
    void thePlannersRecordIsExactlyWhatZ3Proves() {
        assertThat(ProvedLaws.text())
                .as("If you changed a merge on purpose, run ./tideline prove --record")
                .isEqualTo(MergeProofs.record(MergeProofs.proveAll()));
    }

    @Test
    void aChangedTermHasNoLaws() {
        Fold count = Sums.COUNT;
        Fold countingByTwos = new Fold(count.name(), count.identity(), count.merge(), List.of(Term.of(2)));
        assertThat(ProvedLaws.of(count)).containsAll(Law.MERGEABLE);
        assertThat(ProvedLaws.of(countingByTwos)).isEmpty();
    }

    @Test
    void runningOutOfTimeIsAFailure() {
        try (Context z3 = new Context()) {
            Subject<?> needsFactoring = new FoldSubject(z3, Sums.COUNT) {
                @Override
                Map<Law, List<BoolExpr>> meaning() {
                    BitVecExpr a = z3.mkZeroExt(128, z3.mkBVConst("p", 126));
                    BitVecExpr b = z3.mkZeroExt(128, z3.mkBVConst("q", 126));
                    BitVecExpr prime = z3.mkBV("170141183460469231731687303715884105727", 254);
                    return Map.of(Law.RISES, List.of(z3.mkNot(z3.mkEq(z3.mkBVMul(a, b), prime))));
                }
            };
            assertThatThrownBy(() -> MergeProofs.prove(needsFactoring, Duration.ofMillis(200)))
                    .hasMessageContaining("undecided");
        }
    }
}
