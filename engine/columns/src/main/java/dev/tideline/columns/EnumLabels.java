package dev.tideline.columns;

import java.util.List;

/**
 * An enum, as every column and every plan that has it carries it.
 *
 * @param oid even, and at least {@link #FIRST_OID}. The next is that of its arrays. Zero if the name is yet to be looked up.
 * @param labels in their order
 */
public record EnumLabels(int oid, String name, List<String> labels) {
    public static final int FIRST_OID = 1 << 30;

    public Type type() {
        return new EnumType(this);
    }
}
