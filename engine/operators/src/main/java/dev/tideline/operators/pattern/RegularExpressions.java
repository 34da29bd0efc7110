package dev.tideline.operators.pattern;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.tideline.columns.ByteBuilder;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.TextView;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Zone;
import dev.tideline.plan.function.Arguments;
import dev.tideline.plan.function.CallLimits;
import dev.tideline.plan.function.TextCall;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call's regular expressions. Its arguments are the text, the pattern, perhaps a replacement and, last, the flags. A search's
 * time is at most the length of the text times the {@link PatternSize}. For one thread.
 */
public final class RegularExpressions {
    private static final int MATCHES_BETWEEN_CHECKS = 16;

    /** A pattern that RE2 has accepted, with the bytes that it was made from. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Compiled(
            byte[] source,
            byte[] flags,
            PatternDialect dialect,
            Pattern checked,
            Part.Choice tree,
            Automata automata) {}

    private @Nullable Compiled compiled;
    private @Nullable Automaton anywhere;
    private @Nullable Search search;
    private boolean searchSharesGroups;

    public void like(TextCall call) {
        Compiled pattern = compiled(call.text(1), call.text(2));
        if (anywhere == null) {
            Part tree = pattern.tree;
            anywhere = pattern.automata.forwards(
                    tree.isAnchored() ? tree : new Part.Sequence(List.of(Part.anything(), tree)));
        }
        call.give(anywhere.matchesStartOf(call.text(0)) ? 1 : 0);
    }

    public void extract(TextCall call) {
        TextView text = call.text(0);
        Search matches = search(compiled(call.text(1), call.text(2)), true);
        matches.begin(text);
        int[] bounds = matches.bounds();
        int group = bounds.length > 2 ? 1 : 0;
        if (matches.find(text, text.from()) && bounds[2 * group] != Automaton.NONE) {
            call.out().append(text, bounds[2 * group], bounds[2 * group + 1]);
        } else {
            call.giveNull();
        }
    }

    /** The array of the first match's groups, or of the match if there is no group. */
    public @Nullable Utf8Span match(Arguments in) {
        TextView text = in.view(0);
        Search matches = searchOnce(in, true);
        return matches.find(text, text.from()) ? groups(text, matches.bounds()) : null;
    }

    /** The text of that array, for the first match or for each. */
    public Utf8Span matches(Arguments in) {
        TextView text = in.view(0);
        Search matches = search(compiled(in.view(1), in.view(2)), true);
        ByteBuilder all = new ByteBuilder();
        walk(matches, text, 1, replacesAll(in.view(2)) ? Long.MAX_VALUE : 1, () -> {
            PackedArray.add(
                    all, Type.TEXT_ARRAY.format(groups(text, matches.bounds()).toString(), Zone.UTC));
            CallLimits.checkGrowth((long) all.size() - text.byteLength());
        });
        return all.span();
    }

    public void count(TextCall call) {
        refuseGlobal(call.text(3));
        Search matches = search(compiled(call.text(1), call.text(3)), false);
        call.give(walk(matches, call.text(0), atLeast(1, call.integer(2), "start"), Long.MAX_VALUE, () -> {}));
    }

    public void substring(TextCall call) {
        long start = atLeast(1, call.integer(2), "start");
        long wanted = atLeast(1, call.integer(3), "n");
        long group = atLeast(0, call.integer(5), "subexpr");
        refuseGlobal(call.text(4));
        Search matches = search(compiled(call.text(1), call.text(4)), group > 0);
        boolean found = walk(matches, call.text(0), start, wanted, () -> {}) == wanted;
        int[] bounds = matches.bounds();
        // As in PostgreSQL, a pattern without groups is its own first group.
        long at = bounds.length == 2 && group == 1 ? 0 : 2 * group;
        if (found && at < bounds.length && bounds[(int) at] != Automaton.NONE) {
            call.out().append(call.text(0), bounds[(int) at], bounds[(int) at + 1]);
        } else {
            call.giveNull();
        }
    }

    /** Finds up to so many matches, from the character with this number on, and gives how many. */
    private static long walk(Search matches, TextView text, long start, long most, Runnable atEach) {
        matches.begin(text);
        int[] bounds = matches.bounds();
        long found = 0;
        boolean mayFindMore = start == 1 || start - 1 <= text.characters();
        for (int next = text.skip(text.from(), start - 1); mayFindMore && matches.find(text, next); ) {
            atEach.run();
            if (++found % MATCHES_BETWEEN_CHECKS == 0) {
                Cancellation.check();
            }
            mayFindMore = found < most && bounds[0] < text.to();
            next = mayFindMore && bounds[0] == bounds[1] ? text.next(bounds[1]) : bounds[1];
        }
        return found;
    }

    private static long atLeast(long least, long value, String name) {
        if (value < least) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER, "invalid value for parameter \"%s\": %d".formatted(name, value));
        }
        return value;
    }

    private static Utf8Span groups(TextView text, int[] bounds) {
        ByteBuilder groups = new ByteBuilder();
        for (int at = bounds.length > 2 ? 2 : 0; at < bounds.length; at += 2) {
            PackedArray.add(
                    groups,
                    bounds[at] == Automaton.NONE ? null : new Utf8Span(text.bytes(), bounds[at], bounds[at + 1]));
        }
        return groups.span();
    }

    /** As in PostgreSQL, an empty match does not count at either end of the text, or just after another match. */
    public Utf8Span split(Arguments in) {
        TextView text = in.view(0);
        Search matches = searchOnce(in, false);
        int[] bounds = matches.bounds();
        ByteBuilder parts = new ByteBuilder();
        int copied = text.from();
        for (int next = copied; next < text.to() && matches.find(text, next) && bounds[0] < text.to(); ) {
            Cancellation.check();
            if (bounds[1] > copied) {
                PackedArray.add(parts, new Utf8Span(text.bytes(), copied, bounds[0]));
                copied = bounds[1];
            }
            next = bounds[0] < bounds[1] ? bounds[1] : text.next(bounds[1]);
        }
        PackedArray.add(parts, new Utf8Span(text.bytes(), copied, text.to()));
        return parts.span();
    }

    private static void refuseGlobal(TextView flags) {
        if (replacesAll(flags)) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "this function does not support the \"global\" option");
        }
    }

    private Search searchOnce(Arguments in, boolean sharesGroups) {
        refuseGlobal(in.view(2));
        Search matches = search(compiled(in.view(1), in.view(2)), sharesGroups);
        matches.begin(in.view(0));
        return matches;
    }

    public void replace(TextCall call) {
        TextView text = call.text(0);
        Search matches = search(compiled(call.text(1), call.text(3)), usesGroups(call.text(2)));
        matches.begin(text);
        int[] bounds = matches.bounds();
        int copied = text.from();
        for (int next = copied, found = 1; matches.find(text, next); found++) {
            if (found % MATCHES_BETWEEN_CHECKS == 0) {
                Cancellation.check();
            }
            call.out().append(text, copied, bounds[0]);
            expand(call, bounds);
            copied = bounds[1];
            if (!replacesAll(call.text(3)) || (bounds[0] == copied && copied == text.to())) {
                break;
            }
            next = bounds[0] < copied ? copied : text.next(copied);
        }
        call.out().append(text, copied, text.to());
    }

    /** Writes the replacement of one match. */
    private static void expand(TextCall call, int[] bounds) {
        TextView replacement = call.text(2);
        byte[] bytes = replacement.bytes();
        int copied = replacement.from();
        for (int at = copied; at < replacement.to() - 1; at++) {
            int group = bytes[at] == '\\' ? "&123456789".indexOf(bytes[at + 1]) : -1;
            if (group >= 0 || (bytes[at] == '\\' && bytes[at + 1] == '\\')) {
                call.out().append(replacement, copied, group < 0 ? at + 1 : at);
                if (group >= 0 && 2 * group < bounds.length && bounds[2 * group] != Automaton.NONE) {
                    call.out().append(call.text(0), bounds[2 * group], bounds[2 * group + 1]);
                    checkGrowth(call, bounds[1]);
                }
                copied = ++at + 1;
            }
        }
        call.out().append(replacement, copied, replacement.to());
        checkGrowth(call, bounds[1]);
    }

    /** Characters are counted only once the bytes are too many. */
    private static void checkGrowth(TextCall call, int consumed) {
        int added = call.out().rowLength() - (consumed - call.text(0).from());
        if (CallLimits.isTooMuchGrowth(added)) {
            CallLimits.checkGrowth(
                    call.out().rowCharacters() - (consumed - call.text(0).from()));
        }
    }

    private static boolean usesGroups(TextView replacement) {
        byte[] bytes = replacement.bytes();
        for (int at = replacement.from(); at < replacement.to() - 1; at++) {
            if (bytes[at] == '\\' && bytes[at + 1] >= '1' && bytes[at + 1] <= '9') {
                return true;
            }
        }
        return false;
    }

    private static boolean replacesAll(TextView flags) {
        for (int at = flags.from(); at < flags.to(); at++) {
            if (flags.bytes()[at] == 'g') {
                return true;
            }
        }
        return false;
    }

    private Search search(Compiled pattern, boolean sharesGroups) {
        if (search == null || searchSharesGroups != sharesGroups) {
            PatternDialect dialect = pattern.dialect;
            int groups = sharesGroups ? pattern.checked.groupCount() : 0;
            if (dialect.mayMatchOtherText()
                    || (dialect.isLazy()
                            && (pattern.automata.alphabet().tellsWords() || (groups > 0 && dialect.hasChoices())))) {
                throw dialect.refusal();
            }
            search = dialect.isLazy()
                    ? new LazySearch(pattern.checked, dialect.steps(), groups)
                    : new GreedySearch(dialect, pattern.tree, pattern.automata, groups);
            searchSharesGroups = sharesGroups;
        }
        return search;
    }

    private Compiled compiled(TextView source, TextView flags) {
        if (compiled == null || !source.is(compiled.source) || !flags.is(compiled.flags)) {
            Cancellation.check();
            PatternDialect dialect = new PatternDialect(source.toString());
            // This refuses one that is too large, before RE2 sees it.
            dialect.steps();
            Pattern checked = check(dialect, flags.toString());
            List<String> tokens =
                    new ArrayList<>(dialect.tokens(flags.toString().contains("i")));
            int caseless = 0;
            if (!tokens.isEmpty() && tokens.getFirst().equals("(?i)")) {
                tokens.removeFirst();
                caseless = Pattern.CASE_INSENSITIVE;
            }
            Alphabet alphabet = new Alphabet(checked.flags() | caseless);
            Part.Choice tree = PatternReader.read(dialect, tokens, alphabet);
            compiled = new Compiled(source.copy(), flags.copy(), dialect, checked, tree, new Automata(alphabet));
            anywhere = null;
            search = null;
        }
        return compiled;
    }

    private static Pattern check(PatternDialect dialect, String flags) {
        if (!flags.matches("[gi]*")) {
            throw SqlException.notSupported("A regular expression with flags \"" + flags + "\"");
        }
        if (flags.contains("i") && !dialect.canIgnoreCase()) {
            throw dialect.refusal();
        }
        try {
            return Pattern.compile(
                    dialect.forRe2(flags.contains("i")),
                    Pattern.DOTALL | (flags.contains("i") ? Pattern.CASE_INSENSITIVE : 0));
        } catch (PatternSyntaxException failure) {
            throw new SqlException(
                    SqlState.INVALID_REGULAR_EXPRESSION,
                    "invalid or unsupported regular expression: " + failure.getMessage());
        }
    }
}
