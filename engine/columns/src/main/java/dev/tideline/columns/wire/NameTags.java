package dev.tideline.columns.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;

/** The tags of an enum's constants, or of a sealed type's cases. A tag is 24 bits of the CRC-32 of a name. */
final class NameTags {
    private static final int MASK = 0xFF_FFFF;

    private final String owner;
    private final List<Label> labels;
    private final int[] tags;
    private final int[] sorted;
    private final int[] indexOfSorted;

    NameTags(Class<?> owner, List<Label> labels) {
        this.labels = labels;
        this.owner = owner.getSimpleName();
        tags = labels.stream().map(Label::name).mapToInt(NameTags::of).toArray();
        sorted = Arrays.stream(tags).sorted().toArray();
        indexOfSorted = new int[tags.length];
        Arrays.fill(indexOfSorted, -1);
        for (int index = 0; index < tags.length; index++) {
            int at = Arrays.binarySearch(sorted, tags[index]);
            if (indexOfSorted[at] >= 0) {
                throw new IllegalArgumentException("In %s, %s and %s have the same tag. Give the newer a @WireName."
                        .formatted(
                                owner,
                                labels.get(indexOfSorted[at]).name(),
                                labels.get(index).name()));
            }
            indexOfSorted[at] = index;
        }
    }

    static int of(String name) {
        var crc = new CRC32();
        crc.update(name.getBytes(StandardCharsets.UTF_8));
        return (int) crc.getValue() & MASK;
    }

    /** A tag for a sequence of tags, from that of all but the last. */
    static int chain(int earlier, int last) {
        return earlier * 0x9E_3779 + last & MASK;
    }

    /** Takes an index into the labels. */
    void write(WireWriter out, int index) {
        out.writeTag(tags[index]);
        out.needs(labels.get(index).since());
    }

    /** Gives an index into the labels. */
    int read(WireReader in) {
        int tag = in.readTag();
        int at = Arrays.binarySearch(sorted, tag);
        if (at < 0) {
            throw new UnknownTagException("the %s with tag %06x".formatted(owner, tag));
        }
        return indexOfSorted[at];
    }
}
