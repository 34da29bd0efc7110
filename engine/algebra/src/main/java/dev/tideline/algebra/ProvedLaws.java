package dev.tideline.algebra;

import dev.tideline.algebra.term.Fold;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The record that the prover leaves: a name, a hash and laws on each line. It is the only source of
 * a built-in's laws, so a term that has changed since its proof has none, and runs behind a barrier.
 */
public final class ProvedLaws {
    public static final String FILE = "proved-laws.tsv";

    /** Stands in for the hash where the proof is of a model, and tests tie the Java to it. */
    public static final String MODEL = "model";

    private static final Map<String, Set<Law>> LAWS = parse(text());

    private ProvedLaws() {}

    public static Set<Law> of(Fold fold) {
        return LAWS.getOrDefault(fold.name() + '\t' + fold.hash(), Set.of());
    }

    static Set<Law> ofModel(String name) {
        return LAWS.getOrDefault(name + '\t' + MODEL, Set.of());
    }

    public static String text() {
        try (InputStream file = ProvedLaws.class.getResourceAsStream(FILE)) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static Map<String, Set<Law>> parse(String text) {
        Map<String, Set<Law>> record = new HashMap<>();
        for (String line : text.lines().filter(line -> !line.startsWith("#")).toList()) {
            int lastTab = line.lastIndexOf('\t');
            Set<Law> laws = EnumSet.noneOf(Law.class);
            for (String law : line.substring(lastTab + 1).split(" ")) {
                laws.add(Law.valueOf(law));
            }
            record.put(line.substring(0, lastTab), Collections.unmodifiableSet(laws));
        }
        return record;
    }
}
