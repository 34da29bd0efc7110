package dev.tideline.plan.function;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.TextView;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.Zone;
import dev.tideline.plan.place.Place;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Geometry;

/** The arguments of a call, at one row. A value is boxed only when it is asked for. A body must not keep this. */
public final class Arguments {
    private final Vector[] vectors;
    private final List<Type> types;
    private final Type result;
    private int row;
    private @Nullable Zone zone;
    private @Nullable Object lastParsed;
    private int lastCode;

    public Arguments(Vector[] vectors, List<Type> types, Type result) {
        this.vectors = vectors;
        this.types = types;
        this.result = result;
    }

    public void moveTo(int next) {
        row = next;
    }

    public int size() {
        return vectors.length;
    }

    public Type type(int index) {
        return types.get(index);
    }

    public List<Type> types() {
        return types;
    }

    /** The first so many, boxed. */
    public List<@Nullable Object> values(int count) {
        return IntStream.range(0, count)
                .<@Nullable Object>mapToObj(this::orNull)
                .toList();
    }

    public Type result() {
        return result;
    }

    public boolean isNull(int index) {
        return vectors[index].isNull(row);
    }

    /** Boxed as its type's layout says. */
    public @Nullable Object orNull(int index) {
        return vectors[index].get(row);
    }

    public Object value(int index) {
        return Objects.requireNonNull(orNull(index));
    }

    /** Any value that is held as text. */
    public String text(int index) {
        return (String) value(index);
    }

    /** What a parser makes of one argument, which mostly is a constant. A body may ask this of only one. */
    public <T> T parsed(int index, Class<T> type, Function<String, T> parser) {
        int code = ((TextVector) vectors[index]).codes()[row];
        if (lastParsed == null || code != lastCode) {
            lastParsed = parser.apply(text(index));
            lastCode = code;
        }
        return type.cast(Objects.requireNonNull(lastParsed));
    }

    /** The same, without a copy. */
    public Utf8Span bytes(int index) {
        return Utf8Span.of(vectors[index], row);
    }

    /** The same, for searching. */
    public TextView view(int index) {
        TextVector text = (TextVector) vectors[index];
        TextView view = new TextView();
        view.moveTo(text.dictionary(), text.codes()[row]);
        return view;
    }

    public Place place(int index) {
        return Place.of(bytes(index));
    }

    /** Nobody may change it. */
    public Geometry shape(int index) {
        return place(index).shape();
    }

    /** The array of just this argument, which may be NULL. */
    public Utf8Span asArray(int index) {
        return PackedArray.of(vectors[index], row, row + 1);
    }

    /** Any value that is held in a long. */
    public long integer(int index) {
        return ((LongVector) vectors[index]).values()[row];
    }

    public boolean isTrue(int index) {
        return integer(index) != 0;
    }

    public double real(int index) {
        return ((DoubleVector) vectors[index]).values()[row];
    }

    /** For a function that is declared {@link SqlSignature#inZone}, whose last argument is a constant. */
    public Zone zone() {
        if (zone == null) {
            zone = Zone.ofId(text(size() - 1));
        }
        return zone;
    }

    /** A boxed BOOLEAN. */
    public static long truth(boolean value) {
        return value ? 1 : 0;
    }
}
