package dev.tideline.proofs.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.plan.check.Checker;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PlanProofsTest {
    private static final Path REPOSITORY = Path.of("../..");

    @Test
    void theTheoremsHoldAndTheJavaAgreesWithThem() throws Exception {
        assertThat(PlanProofs.prove(PlanProofs.sources(REPOSITORY)).get("Soundness.v"))
                .contains("released_rows_are_right", "nothing_is_retracted", "final_means_covered");
    }

    /** Two checkers that refused everything would agree too. */
    @Test
    void theRandomPlansHaveTrueAndFalseClaimsOfEveryKind() {
        Map<String, Long> verdicts = RandomCertificates.all().stream()
                .collect(Collectors.groupingBy(
                        plan -> Checker.step(plan.java().plan()) + " "
                                + Checker.timing(plan.java().release()) + " " + plan.isAccepted(),
                        Collectors.counting()));
        for (String claim :
                List.of("HAVING AT_ONCE", "HAVING BY_FRONTIER", "AGGREGATE BY_FRONTIER", "WINDOW BY_FRONTIER")) {
            assertThat(verdicts.get(claim + " true")).as(claim).isGreaterThan(20);
            assertThat(verdicts.get(claim + " false")).as(claim).isGreaterThan(20);
        }
    }

    /** An engine that let nothing go would be cautious enough too. */
    @Test
    void theRandomFrontiersLetRowsGoAtEveryKindOfStep() {
        Map<String, Long> releases = RandomFrontiers.all().stream()
                .filter(RandomFrontiers.Comparison::releases)
                .collect(Collectors.groupingBy(RandomFrontiers.Comparison::kind, Collectors.counting()));
        assertThat(releases)
                .containsKeys(
                        "grouping",
                        "window",
                        "sort",
                        "difference",
                        "ANTI join",
                        "NOT_IN join",
                        "LEFT join",
                        "FULL join");
    }

    @Test
    void aJavaTableThatDiffersIsRejected() throws Exception {
        List<String> cells = new ArrayList<>(JavaTable.cells());
        cells.set(cells.indexOf("rule ANTI_JOIN AT_ONCE = NEVER"), "rule ANTI_JOIN AT_ONCE = ALWAYS");
        try (Coq coq = new Coq()) {
            coq.compile("Rules.v", PlanProofs.sources(REPOSITORY).get("Rules.v"));
            assertThatThrownBy(() -> coq.compile("JavaTable.v", JavaTable.asCoq(cells)))
                    .hasMessageContaining("Java says");
        }
    }

    @Test
    void aStepThatOnlyCoqKnowsIsRejected() throws Exception {
        String rules =
                PlanProofs.sources(REPOSITORY).get("Rules.v").replace("Inductive step :=", "Inductive step := PIVOT");
        assertThatThrownBy(() -> PlanProofs.prove(Map.of("Rules.v", rules))).hasMessageContaining("JavaTable.v");
    }

    @Test
    void weakeningBothTablesAlikeBreaksTheProof() throws Exception {
        Map<String, String> sources = PlanProofs.sources(REPOSITORY);
        sources.compute("Rules.v", (_, rules) -> rules.replace("AT_ONCE, (SCAN |", "AT_ONCE, (ANTI_JOIN | SCAN |"));
        assertThatThrownBy(() -> PlanProofs.prove(sources)).hasMessageContaining("Operators.v");
    }

    @Test
    void anAdmittedLemmaIsFoundOut() {
        String cheat = "Lemma gap : False. Admitted.\nTheorem anything : 1 = 2. Proof. destruct gap. Qed.\n";
        assertThatThrownBy(() -> PlanProofs.prove(Map.of("Cheat.v", cheat))).hasMessageContaining("gap : False");
    }
}
