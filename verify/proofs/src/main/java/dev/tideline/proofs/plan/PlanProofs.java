package dev.tideline.proofs.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/** Has Coq check the theorems about plans and the ledger, that they assume nothing, and that the Java agrees with them. */
public final class PlanProofs {
    private static final Pattern THEOREM = Pattern.compile("^\\s*Theorem (\\w+)", Pattern.MULTILINE);
    private static final String NO_ASSUMPTIONS = "Closed under the global context";
    private static final int STEPS_IN_A_FILE = 250;

    private PlanProofs() {}

    /** Prints what was proved, or why it was not. */
    public static boolean check(Path repository) throws IOException, InterruptedException {
        try {
            Map<String, List<String>> theorems = prove(sources(repository));
            System.out.printf("%nProved by Coq, with no axioms and nothing admitted:%n");
            theorems.forEach((file, names) -> names.forEach(name -> System.out.printf("  %-15s%s%n", file, name)));
            System.out.printf(
                    "The checker's rule table is Coq's, in all %d cells.%n",
                    JavaTable.cells().size());
            System.out.printf("Java's ledger and Coq's agree on %d random trees of relays.%n", LedgerTraces.TREES);
            System.out.printf("Java's checker and Coq's agree on %d random plans.%n", RandomCertificates.PLANS);
            System.out.printf(
                    "Java's frontiers are as cautious as Coq's at %d steps of random plans.%n", RandomFrontiers.STEPS);
            return true;
        } catch (Coq.Rejected rejected) {
            System.err.println("The plan rules are not proved. " + rejected.getMessage());
            return false;
        }
    }

    /** Each file's text, in the order in which they build on each other. */
    static Map<String, String> sources(Path repository) throws IOException {
        Path folder = repository.resolve("verify/proofs/coq");
        Map<String, String> sources = new LinkedHashMap<>();
        for (String line : Files.readAllLines(folder.resolve("_CoqProject"))) {
            if (line.endsWith(".v")) {
                sources.put(line, Files.readString(folder.resolve(line)));
            }
        }
        return sources;
    }

    /** Returns each file's theorems. */
    static Map<String, List<String>> prove(Map<String, String> sources) throws IOException, InterruptedException {
        Map<String, List<String>> theorems = new LinkedHashMap<>();
        try (Coq coq = new Coq()) {
            coq.compileAll(sources);
            StringBuilder audit = new StringBuilder();
            for (Map.Entry<String, String> source : sources.entrySet()) {
                List<String> names = THEOREM.matcher(source.getValue())
                        .results()
                        .map(match -> match.group(1))
                        .toList();
                theorems.put(source.getKey(), names);
                audit.append("From Tideline Require Import ")
                        .append(source.getKey().replace(".v", ".\n"));
                names.forEach(
                        name -> audit.append("Print Assumptions ").append(name).append(".\n"));
            }
            String assumptions = coq.compile("Audit.v", audit.toString());
            int count = theorems.values().stream().mapToInt(List::size).sum();
            if (!assumptions.lines().toList().equals(Collections.nCopies(count, NO_ASSUMPTIONS))) {
                throw new Coq.Rejected(
                        "A theorem rests on something unproved:\n" + assumptions.replace(NO_ASSUMPTIONS + "\n", ""));
            }
            coq.compile("JavaTable.v", JavaTable.asCoq(JavaTable.cells()));
            coq.compileAll(comparisons());
        }
        return theorems;
    }

    /** Files that compile only if the Java and the Coq agree on random inputs. */
    private static Map<String, String> comparisons() {
        Map<String, String> files = new LinkedHashMap<>();
        files.put("LedgerTraces.v", LedgerTraces.asCoq());
        files.put("RandomCertificates.v", RandomCertificates.asCoq());
        RandomFrontiers.all().stream()
                .gather(Gatherers.windowFixed(STEPS_IN_A_FILE))
                .forEach(some -> files.put("RandomFrontiers" + files.size() + ".v", RandomFrontiers.asCoq(some)));
        return files;
    }
}
