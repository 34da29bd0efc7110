package dev.tideline.algebra.term;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * A state of a few words, with its lift and its merge. This one description is both proved and run.
 *
 * @param merge each word of the merged state, from {@link Term.Left} and {@link Term.Right} words
 * @param lift each word of one row's state, from {@link Term.Input} words
 * @param escapes non-zero for a row whose value the lift leaves for someone else to keep
 * @param shortcut a cheaper way to the same states, which is proved and hashed with them
 */
public record Fold(
        String name,
        List<Long> identity,
        List<Term> merge,
        List<Term> lift,
        Term escapes,
        Optional<Shortcut> shortcut) {
    public Fold(String name, List<Long> identity, List<Term> merge, List<Term> lift, Term escapes) {
        this(name, identity, merge, lift, escapes, Optional.empty());
    }

    public Fold(String name, List<Long> identity, List<Term> merge, List<Term> lift) {
        this(name, identity, merge, lift, Term.Constant.ZERO);
    }

    public Fold with(Shortcut cheaper) {
        return new Fold(name, identity, merge, lift, escapes, Optional.of(cheaper));
    }

    public int words() {
        return identity.size();
    }

    /** The same merge, over rows that are states already. */
    public Fold ofStates() {
        return new Fold(name + " of states", identity, merge, Term.inputs(words()));
    }

    /** Changes whenever the name or any term does, so that no proof outlives what it was about. */
    public String hash() {
        StringBuilder text = new StringBuilder(name).append(identity);
        for (List<Term> terms : List.of(merge, lift, List.of(escapes))) {
            text.append(';');
            terms.forEach(term -> write(term, text));
        }
        shortcut.ifPresent(cheaper -> {
            text.append(';').append(cheaper.brief().hash()).append(cheaper.mostRows());
            cheaper.widen().forEach(term -> write(term, text));
        });
        try {
            byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes), 0, 12);
        } catch (NoSuchAlgorithmException impossible) {
            throw new AssertionError("Every JDK has SHA-256", impossible);
        }
    }

    /** Prefix notation. A record's own text would do, but its format may change with the JDK. */
    private static void write(Term term, StringBuilder text) {
        text.append(' ');
        switch (term) {
            case Term.Constant(long value) -> text.append(value);
            case Term.Left(int word) -> text.append('l').append(word);
            case Term.Right(int word) -> text.append('r').append(word);
            case Term.Input(int word, boolean isDouble) ->
                text.append(isDouble ? 'd' : 'i').append(word);
            case Term.Apply(Opcode operator, Term left, Term right) -> {
                text.append(operator);
                write(left, text);
                write(right, text);
            }
            case Term.IfLess(Term left, Term right, Term then, Term otherwise) -> {
                text.append('<');
                List.of(left, right, then, otherwise).forEach(part -> write(part, text));
            }
        }
    }
}
