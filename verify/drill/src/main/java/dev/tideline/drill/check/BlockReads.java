package dev.tideline.drill.check;

import dev.tideline.drill.history.Event;
import dev.tideline.drill.model.BlockScript;
import dev.tideline.drill.model.Oracle;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Checks what a transaction block saw from the inside. */
final class BlockReads {
    private BlockReads() {}

    static Optional<Violation> check(Event.Block block, List<Event.Block> all) {
        if (block.censuses().size() < 2) {
            return Optional.empty();
        }
        BlockScript script = block.script();
        Predicate<String> isOwn = line -> script.loads().stream().anyMatch(load -> line.startsWith(load.id() + "|"));
        List<String> before = block.censuses().getFirst();
        List<String> after = block.censuses().getLast();
        List<String> written = censusOf(script);
        if (!sorted(after, isOwn).equals(written)) {
            return broken(block, "it wrote " + written + " and saw " + sorted(after, isOwn));
        }
        if (before.stream().anyMatch(isOwn) && all.stream().noneMatch(other -> mayBeSavedBefore(other, block))) {
            return broken(block, "before it wrote them, and with no try saved, it saw " + sorted(before, isOwn));
        }
        List<String> othersBefore = sorted(before, isOwn.negate());
        List<String> othersAfter = sorted(after, isOwn.negate());
        if (script.repeatableRead() ? !othersAfter.equals(othersBefore) : !othersAfter.containsAll(othersBefore)) {
            return broken(block, "it saw " + othersBefore + " and then " + othersAfter);
        }
        return Optional.empty();
    }

    private static List<String> censusOf(BlockScript script) {
        return script.kept().stream().map(Oracle::censusLine).sorted().toList();
    }

    private static boolean mayBeSavedBefore(Event.Block attempt, Event.Block repeat) {
        return attempt.script().equals(repeat.script())
                && attempt.commitSentAt() != null
                && attempt.commitSentAt() < repeat.call().start()
                && attempt.call().mayHaveSaved();
    }

    private static List<String> sorted(List<String> lines, Predicate<String> wanted) {
        return lines.stream().filter(wanted).sorted().toList();
    }

    private static Optional<Violation> broken(Event.Block block, String problem) {
        return Optional.of(new Violation(Promise.BLOCK_READS, problem + ": " + Violation.describe(block.call())));
    }
}
