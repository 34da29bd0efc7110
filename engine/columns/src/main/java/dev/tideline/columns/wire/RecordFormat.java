package dev.tideline.columns.wire;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;

/**
 * A component's tag is its position in the record. The tags in use are written together, as bits of one number.
 *
 * <pre>
 * record     = header, the components that it names, and then ignorables if its bit 0 is set
 * header     = a varint whose bit n + 1 says that component n follows
 * ignorables = a count, and for each its tag, its length and its bytes
 * </pre>
 */
final class RecordFormat implements Format {
    private static final int MOST_COMPONENTS = Long.SIZE - 2;
    private static final long HAS_IGNORABLES = 1;

    private final Class<?> type;
    private final Component[] components;

    /** Made at first use, since most records that a message could hold are never sent. Threads may each make one. */
    private RecordAccess access;

    RecordFormat(Class<?> type) {
        this.type = type;
        components = new Component[type.getRecordComponents().length];
        if (components.length > MOST_COMPONENTS) {
            throw new IllegalArgumentException(type + " has more than " + MOST_COMPONENTS + " components");
        }
    }

    void resolveComponents() {
        RecordComponent[] declared = type.getRecordComponents();
        Arrays.setAll(components, tag -> new Component(declared[tag]));
    }

    List<Component> components() {
        return List.of(components);
    }

    @Override
    public void write(WireWriter out, Object record) {
        Object[] values = takeApart(record);
        long present = 0;
        long ignorables = 0;
        for (int tag = 0; tag < values.length; tag++) {
            long bit = components[tag].isDefault(values[tag]) ? 0 : 1L << tag;
            if (components[tag].ignorable) {
                ignorables |= bit;
            } else {
                present |= bit;
            }
        }
        out.writeUnsigned(present << 1 | (ignorables == 0 ? 0 : HAS_IGNORABLES));
        for (; present != 0; present &= present - 1) {
            int tag = Long.numberOfTrailingZeros(present);
            out.sign(components[tag].signature);
            out.needs(components[tag].since);
            components[tag].format.write(out, values[tag]);
        }
        if (ignorables != 0) {
            writeIgnorables(out, ignorables, values);
        }
    }

    @Override
    public Object read(WireReader in) {
        long header = in.readUnsigned();
        Object[] values = new Object[components.length];
        in.descend();
        try {
            readComponents(in, header >>> 1, values);
        } catch (UnknownTagException unknown) {
            throw unknown.within(values);
        }
        if ((header & HAS_IGNORABLES) != 0) {
            readIgnorables(in, values);
        }
        in.ascend();
        return construct(values);
    }

    private void readComponents(WireReader in, long present, Object[] values) {
        for (int tag = 0; tag < values.length; tag++) {
            if ((present >>> tag & 1) == 0) {
                values[tag] = components[tag].defaultValue();
            } else {
                in.sign(components[tag].signature);
                values[tag] = components[tag].format.read(in);
            }
        }
        if (present >>> components.length != 0) {
            throw new UnknownTagException("component %d of %s"
                    .formatted(Long.SIZE - Long.numberOfLeadingZeros(present), type.getSimpleName()));
        }
    }

    Object construct(Object[] values) {
        RecordAccess access = access();
        try {
            return access.construct(values);
        } catch (RuntimeException | AssertionError | StackOverflowError refused) {
            throw new MalformedException("Not a valid " + type.getName(), refused);
        }
    }

    Object[] takeApart(Object record) {
        try {
            return access().components(record);
        } catch (RuntimeException failure) {
            throw new IllegalArgumentException("Cannot encode " + type, failure);
        }
    }

    private RecordAccess access() {
        RecordAccess known = access;
        return known != null ? known : (access = RecordAccess.of(type));
    }

    private void writeIgnorables(WireWriter out, long tags, Object[] values) {
        out.writeUnsigned(Long.bitCount(tags));
        for (; tags != 0; tags &= tags - 1) {
            int tag = Long.numberOfTrailingZeros(tags);
            var apart = new WireWriter();
            components[tag].format.writeWhole(apart, components[tag].signature, values[tag]);
            out.writeUnsigned(tag);
            out.writeSizedBytes(apart.toBytes());
        }
    }

    private void readIgnorables(WireReader in, Object[] values) {
        for (int left = in.readBelow(MOST_COMPONENTS + 1); left > 0; left--) {
            int tag = in.readBelow(MOST_COMPONENTS);
            WireReader apart = in.readNested();
            if (tag >= components.length) {
                continue;
            }
            if (!components[tag].ignorable) {
                throw new MalformedException(components[tag].name + " of " + type.getName() + " is not ignorable");
            }
            try {
                values[tag] = components[tag].format.readWhole(apart, components[tag].signature);
            } catch (UnknownTagException _) {
                // What may be skipped as a whole may be skipped when a part of it is unknown.
            }
        }
    }
}
