package dev.tideline.dataflow.protocol;

import dev.tideline.columns.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A portion's splits as they travel. Most are row ranges of the same few segments, and encoding each in full would be much
 * of a relay's time. So only a segment's first is spelled out.
 *
 * @param ranges four numbers for each of the others: its place in the portion, that of the split in {@code spelled} whose
 *     segment it reads, and the rows at which it begins and ends
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record PackedWork(List<SplitData> spelled, int[] ranges) {
    private static final int PER_RANGE = 4;

    public static PackedWork of(List<SplitData> work) {
        List<SplitData> spelled = new ArrayList<>();
        Map<Long, Integer> bySegment = new HashMap<>();
        int[] ranges = new int[PER_RANGE * work.size()];
        int end = 0;
        for (int place = 0; place < work.size(); place++) {
            SplitData split = work.get(place);
            SplitData.Morsel morsel = onlyMorsel(split).orElse(null);
            Integer model = morsel == null ? null : bySegment.putIfAbsent(morsel.segment(), spelled.size());
            if (morsel != null
                    && model != null
                    && like(spelled.get(model), morsel.fromRow(), morsel.toRow())
                            .equals(split)) {
                ranges[end++] = place;
                ranges[end++] = model;
                ranges[end++] = morsel.fromRow();
                ranges[end++] = morsel.toRow();
            } else {
                spelled.add(split);
            }
        }
        return new PackedWork(spelled, Arrays.copyOf(ranges, end));
    }

    private void requireSize(int splits) {
        boolean fits = ranges.length % PER_RANGE == 0 && spelled.size() + ranges.length / PER_RANGE == splits;
        for (int at = 0, last = -1; fits && at < ranges.length; last = ranges[at], at += PER_RANGE) {
            fits = last < ranges[at]
                    && ranges[at] < splits
                    && 0 <= ranges[at + 1]
                    && ranges[at + 1] < spelled.size()
                    && onlyMorsel(spelled.get(ranges[at + 1])).isPresent();
        }
        if (!fits) {
            throw new MalformedException("An assignment's work does not match its " + splits + " splits");
        }
    }

    List<SplitData> unpacked(int splits) {
        requireSize(splits);
        List<SplitData> work = new ArrayList<>();
        for (int at = 0, next = 0; at < ranges.length || next < spelled.size(); ) {
            if (at < ranges.length && ranges[at] == work.size()) {
                work.add(like(spelled.get(ranges[at + 1]), ranges[at + 2], ranges[at + 3]));
                at += PER_RANGE;
            } else {
                work.add(spelled.get(next++));
            }
        }
        return work;
    }

    private static Optional<SplitData.Morsel> onlyMorsel(SplitData split) {
        return split instanceof SplitData.Scan scan
                        && scan.morsels().size() == 1
                        && scan.partners().isEmpty()
                ? Optional.of(scan.morsels().getFirst())
                : Optional.empty();
    }

    private static SplitData like(SplitData model, int fromRow, int toRow) {
        SplitData.Scan scan = (SplitData.Scan) model;
        return new SplitData.Scan(
                scan.partition(), List.of(scan.morsels().getFirst().part(fromRow, toRow)));
    }
}
