package dev.tideline.columns.wire;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;

/** The tags of an enum's constants, or of a sealed type's cases. A tag is 24 bits of the CRC-32 of a name. */
final class Tags {
    private static final int MASK = 0xFF_FFFF;

    private final String owner;
    private final int[] tags;
    private final int[] sorted;
    private final int[] indexOfSorted;

    Tags(Class<?> owner, List<String> names) {
        this.owner = owner.getSimpleName();
        tags = names.stream().mapToInt(Tags::of).toArray();
        sorted = Arrays.stream(tags).sorted().toArray();
        indexOfSorted = new int[tags.length];
        Arrays.fill(indexOfSorted, -1);
        for (int index = 0; index < tags.length; index++) {
            int at = Arrays.binarySearch(sorted, tags[index]);
            if (indexOfSorted[at] >= 0) {
                throw new IllegalArgumentException("In %s, %s and %s have the same tag. Give the newer a @WireName."
                        .formatted(owner, names.get(indexOfSorted[at]), names.get(index)));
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

    static String name(Class<?> type) {
        return name(type, type.getSimpleName());
    }

    static String name(RecordComponent component) {
        return name(component, component.getName());
    }

    static String name(Enum<?> constant) {
        try {
            return name(constant.getDeclaringClass().getField(constant.name()), constant.name());
        } catch (NoSuchFieldException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    private static String name(AnnotatedElement element, String declared) {
        return element.getAnnotation(WireName.class) instanceof WireName former ? former.value() : declared;
    }

    /** Takes an index into the names. */
    void write(WireWriter out, int index) {
        out.writeTag(tags[index]);
    }

    /** Gives an index into the names. */
    int read(WireReader in) {
        int tag = in.readTag();
        int at = Arrays.binarySearch(sorted, tag);
        if (at < 0) {
            throw new UnknownTagException("the %s with tag %06x".formatted(owner, tag));
        }
        return indexOfSorted[at];
    }
}
