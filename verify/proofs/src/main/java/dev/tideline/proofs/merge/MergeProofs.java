package dev.tideline.proofs.merge;

import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import dev.tideline.algebra.Law;
import dev.tideline.algebra.ProvedLaws;
import dev.tideline.solver.Judgement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Tries every law on every merge. What it proves, and nothing else, goes in the record that the planner reads. */
public final class MergeProofs {
    /** Far more than any claim needs, so that a busy machine does not fail the build. */
    static final Duration LIMIT = Duration.ofMinutes(5);

    private static final Path RECORD =
            Path.of("engine/algebra/src/main/resources/dev/tideline/algebra", ProvedLaws.FILE);

    /** Whether each law that was tried holds. */
    record Finding(String name, String hash, Map<Law, Boolean> laws, long milliseconds) {
        List<Law> proved() {
            return laws.keySet().stream().filter(laws::get).toList();
        }
    }

    private MergeProofs() {}

    /** Prints the table, and tells whether it is what the planner's record says. */
    public static boolean check(Path repository, boolean rewriteRecord) throws IOException {
        List<Finding> findings = proveAll();
        System.out.print(table(findings));
        if (rewriteRecord) {
            Files.writeString(repository.resolve(RECORD), record(findings));
        } else if (!record(findings).equals(ProvedLaws.text())) {
            System.err.println("These are not the laws in " + RECORD + ". Run ./tideline prove --record.");
            return false;
        }
        return true;
    }

    static List<Finding> proveAll() {
        return Subjects.all().parallelStream()
                .map(subject -> {
                    try (Context z3 = new Context()) {
                        return prove(subject.apply(z3), LIMIT);
                    }
                })
                .toList();
    }

    /** Throws if any claim is undecided, or if the merge lacks a law that all must have. */
    static Finding prove(Subject<?> subject, Duration limit) {
        long start = System.nanoTime();
        Map<Law, Boolean> laws = new EnumMap<>(Law.class);
        subject.claims()
                .forEach((law, claims) ->
                        laws.put(law, claims.stream().allMatch(claim -> holds(subject, law, claim, limit))));
        return new Finding(subject.name(), subject.hash(), laws, (System.nanoTime() - start) / 1_000_000);
    }

    private static boolean holds(Subject<?> subject, Law law, BoolExpr claim, Duration limit) {
        return switch (Judgement.on(subject.z3, claim, limit)) {
            case Judgement.Proved _ -> true;
            case Judgement.Refuted refuted
            when Law.MERGEABLE.contains(law) ->
                throw new IllegalStateException(
                        "%s breaks %s:%n%s".formatted(subject.name(), law, refuted.counterexample()));
            case Judgement.Refuted _ -> false;
            case Judgement.Undecided undecided ->
                throw new IllegalStateException(
                        "%s of %s is undecided: %s".formatted(law, subject.name(), undecided.reason()));
        };
    }

    static String record(List<Finding> findings) {
        StringBuilder text =
                new StringBuilder("# Written by ./tideline prove --record. The build fails if Z3 disagrees.\n");
        for (Finding finding : findings) {
            String laws = finding.proved().stream().map(Law::name).collect(Collectors.joining(" "));
            text.append(String.join("\t", finding.name(), finding.hash(), laws)).append('\n');
        }
        return text.toString();
    }

    private static String table(List<Finding> findings) {
        StringBuilder table = new StringBuilder("%-27s%-10s".formatted("merge", "term"));
        for (Law law : Law.values()) {
            table.append(law.name().toLowerCase(Locale.ROOT)).append("  ");
        }
        table.append("    ms\n");
        for (Finding finding : findings) {
            table.append("%-27s%-10.8s".formatted(finding.name(), finding.hash()));
            for (Law law : Law.values()) {
                Boolean holds = finding.laws().get(law);
                String cell = holds == null ? "-" : holds ? "yes" : "no";
                table.append(cell).repeat(' ', law.name().length() + 2 - cell.length());
            }
            table.append("%6d\n".formatted(finding.milliseconds()));
        }
        return table.append("yes: proved by Z3    no: refuted    -: not claimed\n")
                .toString();
    }
}
