package dev.tideline.catalog.state;

import static dev.tideline.catalog.state.Refusal.require;

import dev.tideline.catalog.state.Command.ChangeReplicas;
import dev.tideline.catalog.state.Command.Merge;
import dev.tideline.catalog.state.Command.MergeSegments;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The rules for uploads, and for the commands by which upkeep puts new files or copies in the place of old ones. */
record UploadRules(CatalogDraft draft) {
    Outcome begin(Command.BeginUpload command) {
        draft.uploads = draft.uploads.plus(
                draft.version,
                new Upload(
                        draft.version,
                        command.owner(),
                        Map.of(),
                        command.isLease(),
                        command.isExpendable(),
                        Map.of(),
                        false));
        return draft.saved(draft.version);
    }

    Outcome abort(long upload) {
        boolean open = draft.uploads.containsKey(upload);
        draft.uploads = draft.uploads.minus(upload);
        return new Outcome.Saved(draft.version, upload, !open);
    }

    Outcome noteOriginals(Command.NoteOriginals note) {
        draft.uploads = draft.uploads.plus(
                note.upload(), requireOpen(note.upload()).withOriginals(note.table(), note.segments()));
        return draft.saved(note.upload());
    }

    Outcome expire(long upload) {
        Upload open = draft.uploads.get(upload);
        if (open != null) {
            draft.uploads = draft.uploads.plus(upload, open.expired());
        }
        return draft.saved(upload);
    }

    Outcome merge(MergeSegments command) {
        Vouching.check(command, draft.uploads);
        end(
                command.upload(),
                command.table(),
                command.merges().stream().map(Merge::merged).toList());
        draft.tables = new SegmentRules(draft.tables, draft.members).merge(command);
        return draft.saved(command.table());
    }

    Outcome deal(Command.DealSegments command) {
        Vouching.check(command, draft.uploads);
        end(command.upload(), command.table(), command.children());
        draft.tables = new DealRules(draft.tables, draft.members).deal(command);
        return draft.saved(command.table());
    }

    Outcome changeReplicas(ChangeReplicas command) {
        Vouching.check(command, draft.uploads);
        if (command.upload() != 0) {
            end(command.upload());
        }
        draft.tables = new SegmentRules(draft.tables, draft.members).changeReplicas(command);
        return draft.saved(0);
    }

    void end(long upload, long table, List<Segment> segments) {
        end(upload);
        requireTable(draft.tables.byId().containsKey(table));
        checkSegments(upload, segments);
    }

    void end(long upload) {
        useUp(requireOpen(upload).id());
    }

    private Upload requireOpen(long upload) {
        Upload open = draft.uploads.get(upload);
        if (open == null || open.hasExpired()) {
            throw new Refusal(SqlState.UNREACHABLE, "the write was abandoned before it could commit");
        }
        return open;
    }

    void useUp(long upload) {
        Upload open = draft.uploads.get(upload);
        if (open != null && !open.isLease()) {
            draft.uploads = draft.uploads.minus(upload);
        }
    }

    void checkSegments(long upload, List<Segment> segments) {
        Set<Long> seen = new HashSet<>();
        for (Segment segment : segments) {
            require(Upload.of(segment.id()) == upload && seen.add(segment.id()), "a segment's id is not its own");
            require(!segment.replicas().isEmpty(), "a segment is nowhere");
            new SegmentRules(draft.tables, draft.members).requireMembers(segment.replicas());
        }
    }

    static void requireTable(boolean isThere) {
        if (!isThere) {
            throw new Refusal(SqlState.UNDEFINED_TABLE, "the table was dropped during the write");
        }
    }
}
