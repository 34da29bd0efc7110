package dev.tideline.algebra.fold;

import dev.tideline.algebra.term.Fold;
import dev.tideline.algebra.term.Term;
import java.util.List;

/** BIT_AND and BIT_OR. The state is the bits, then 1 if any row came. */
public final class Bits {
    private static final Term ANY_ROW = new Term.Left(1).or(new Term.Right(1));
    private static final List<Term> LIFT = List.of(new Term.Input(0, false), Term.Constant.ONE);

    public static final Fold AND =
            new Fold("bit_and", List.of(-1L, 0L), List.of(new Term.Left(0).and(new Term.Right(0)), ANY_ROW), LIFT);
    public static final Fold OR =
            new Fold("bit_or", List.of(0L, 0L), List.of(new Term.Left(0).or(new Term.Right(0)), ANY_ROW), LIFT);

    private Bits() {}
}
