package dev.tideline.server.system;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.algebra.Law;
import dev.tideline.columns.wire.Codec;
import java.util.List;

/** An analyst's aggregate as the catalog keeps it: the statement that created it, and what that came to. */
public record SavedAggregate(String text, Defined function) {
    private static final Codec<SavedAggregate> CODEC = Codec.stored(SavedAggregate.class);

    public static SavedAggregate decode(byte[] bytes) {
        return CODEC.decode(bytes);
    }

    public byte[] encode() {
        return CODEC.encode(this);
    }

    boolean isProved() {
        return function.isMergeable();
    }

    /** What was proved and what follows from that, for the analyst. */
    public String verdict() {
        if (!isProved()) {
            return function.objection()
                    + " So %s will wait for all rows, and merge them on one node in ascending order of its arguments."
                            .formatted(function);
        }
        List<Law> laws = function.laws();
        return "Proved: the merge of %s is associative and commutative, so it runs where the data is."
                        .formatted(function)
                + (laws.contains(Law.IDEMPOTENT) ? " Repeated rows do not change it." : "")
                + motion(laws);
    }

    private static String motion(List<Law> laws) {
        if (laws.contains(Law.RISES) || laws.contains(Law.FALLS)) {
            return " It only %s, so a threshold on it can stream."
                    .formatted(laws.contains(Law.RISES) ? "rises" : "falls");
        }
        return laws.contains(Law.FOLLOWS_SIGN)
                ? " A threshold on it can stream if its arguments have a known sign."
                : "";
    }
}
