package dev.tideline.catalog.state;

import static dev.tideline.catalog.state.Refusal.require;

import dev.tideline.columns.table.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The rule by which fresh segments make way for segments of one partition each. */
record DealRules(Tables tables, List<Member> members) {
    /** The tables after it. They are the same if another deal or merge has come first, or a child's holder has been drained. */
    Tables deal(Command.DealSegments command) {
        StoredTable stored = Objects.requireNonNull(tables.byId().get(command.table()));
        Map<Long, Segment> fresh = new HashMap<>();
        stored.snapshot().segments(Segment.FRESH).forEach(segment -> fresh.put(segment.id(), segment));
        SegmentRules rules = new SegmentRules(tables, members);
        if (!fresh.keySet().containsAll(command.parts())
                || command.children().stream().anyMatch(child -> rules.anyIsDrained(child.replicas()))) {
            return tables;
        }
        Map<Long, Optional<Segment>> gone = new HashMap<>();
        command.parts().forEach(part -> require(gone.put(part, Optional.empty()) == null, "a deal names a part twice"));
        require(
                command.children().stream()
                        .allMatch(child -> child.partition() >= 0
                                && child.partition() < stored.table().partitions()),
                "a deal left rows in no partition");
        SegmentRules.requireSameLiveRows(
                command.parts().stream().map(fresh::get).toList(), command.children());
        return tables.with(stored.replace(Map.of(Segment.FRESH, gone)).withDealt(command.children()));
    }
}
