package dev.tideline.cli.files;

import dev.tideline.server.copy.RecordReader;
import dev.tideline.server.copy.TextGuard;
import java.util.BitSet;
import java.util.function.Consumer;

/** Finds an export's {@link TextGuard marks} in each record, and tells them from another program's text that looks the same. */
final class ExportMarks {
    private final CsvRecords records;
    private final RecordReader record;
    private final ReadOptions options;
    private final Consumer<String> warnings;
    private final BitSet marked = new BitSet();
    private boolean hasRemoved;
    private boolean hasKept;

    ExportMarks(CsvRecords records, ReadOptions options, Consumer<String> warnings) {
        this.records = records;
        this.record = records.current();
        this.options = options;
        this.warnings = warnings;
    }

    /** Call for each record below the header. Returns whether it has any. */
    boolean find() {
        marked.clear();
        if (options.raw) {
            return false;
        }
        for (int field = 0; field < record.fields(); field++) {
            if (lengthOn(field) > 0 && (options.marked || isExported(field))) {
                marked.set(field);
            }
        }
        return !marked.isEmpty();
    }

    boolean isOn(int field) {
        return marked.get(field);
    }

    int lengthOn(int field) {
        return TextGuard.lengthAt(record.bytes(), record.start(field), record.end(field));
    }

    /** An export puts quotes around any tab. Few other programs do. */
    private boolean isExported(int field) {
        boolean isWhole = lengthOn(field) == TextGuard.LENGTH && record.isQuotation(field);
        if (isWhole ? hasKept : hasRemoved) {
            throw records.malformed(
                    "some fields have an export's mark, and others only look as if they had."
                            + " Give --marked to remove an apostrophe and a tab from the start of any field, or --raw to keep them.");
        }
        if (isWhole) {
            hasRemoved = true;
        } else if (!hasKept) {
            hasKept = true;
            warnings.accept(
                    "Text that starts with an apostrophe and a tab is kept whole. If an export put those there, load it with --marked");
        }
        return isWhole;
    }
}
