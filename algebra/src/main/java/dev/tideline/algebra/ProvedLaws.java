package dev.tideline.algebra;

import dev.tideline.algebra.term.Fold;
import java.util.EnumSet;
import java.util.Set;

/** The laws that each merge declares, until the prover records them. */
final class ProvedLaws {
    private ProvedLaws() {}

    static Set<Law> of(Fold fold) {
        return ofModel(fold.name());
    }

    static Set<Law> ofModel(String name) {
        Set<Law> laws = EnumSet.range(Law.ASSOCIATIVE, Law.SPECIFIED);
        switch (name.split("[(_]")[0]) {
            case "count" -> laws.add(Law.RISES);
            case "sum" -> laws.add(Law.FOLLOWS_SIGN);
            case "max" -> laws.addAll(Set.of(Law.IDEMPOTENT, Law.RISES));
            case "min" -> laws.addAll(Set.of(Law.IDEMPOTENT, Law.FALLS));
            case "arg", "bit" -> laws.add(Law.IDEMPOTENT);
            default -> {}
        }
        return laws;
    }
}
