package dev.tideline.columns;

import static dev.tideline.columns.Geometries.FACTORY;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.HexFormat;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/**
 * How places are stored: extended WKB, little-endian, in hexadecimal capitals. Equal places have equal bytes. The library's
 * own reader would mend open rings in silence, and recurse as deep as its input says.
 */
public final class HexShapes {
    private static final int POINT = 1;
    private static final int LINE = 2;
    private static final int POLYGON = 3;
    private static final int MULTIPLE = 3;
    private static final int HAS_SRID = 0x2000_0000;
    private static final int DIGITS_OF_POINT = 32;
    private static final byte[] DIGITS = "0123456789ABCDEF".getBytes(US_ASCII);

    private final Utf8Span hex;
    private int at;
    private boolean isLittleEndian;
    private int srid;

    private HexShapes(Utf8Span hex) {
        this.hex = hex;
        at = hex.from();
    }

    /** Of either byte order. */
    public static Geometry read(Utf8Span hex) {
        return Geometries.checked(() -> readStored(hex));
    }

    /** Of a value that has been checked before. */
    public static Geometry readStored(Utf8Span hex) {
        Geometries.requireFewPoints(hex.length() / (2 * DIGITS_OF_POINT));
        HexShapes in = new HexShapes(hex);
        int kind = in.header();
        int srid = in.srid;
        Geometry shape = kind > POLYGON ? in.multiple(kind - MULTIPLE) : in.single(kind);
        if (in.at != hex.to()) {
            throw Geometries.invalid("its WKB has bytes left over");
        }
        return Geometries.withSrid(shape, srid);
    }

    public static Utf8Span write(Geometry shape) {
        ByteBuilder out = new ByteBuilder(2 * DIGITS_OF_POINT + DIGITS_OF_POINT * shape.getNumPoints());
        write(shape, shape.getSRID(), out);
        return out.span();
    }

    public static Utf8Span point(double x, double y, int srid) {
        Geometries.requireFinite(x, y);
        ByteBuilder out = new ByteBuilder(2 * DIGITS_OF_POINT);
        writeHeader(POINT, srid, out);
        writePoint(x, y, out);
        return out.span();
    }

    /** The same stored shape under another SRID, or under none if that is zero. */
    public static Utf8Span withSrid(Utf8Span stored, int srid) {
        HexShapes in = new HexShapes(stored);
        ByteBuilder out = new ByteBuilder(stored.length() + 2 * Integer.BYTES);
        writeHeader(in.header(), srid, out);
        return out.add(stored.part(in.at, stored.to())).span();
    }

    static PlaceLimit narrowestLimit(Utf8Span stored) {
        HexShapes in = new HexShapes(stored);
        int shape = in.header();
        return new PlaceLimit(shape, in.srid);
    }

    private int header() {
        long order = number(1);
        if (order > 1) {
            throw Geometries.invalid("it is not WKB");
        }
        isLittleEndian = order == 1;
        int word = (int) number(Integer.BYTES);
        srid = (word & HAS_SRID) == 0 ? 0 : (int) number(Integer.BYTES);
        int kind = word & ~HAS_SRID;
        if (kind < POINT || kind > POLYGON + MULTIPLE) {
            throw Geometries.otherKind();
        }
        return kind;
    }

    private Geometry multiple(int kind) {
        var members = IntStream.range(0, count()).mapToObj(_ -> {
            if (header() != kind) {
                throw Geometries.otherKind();
            }
            return single(kind);
        });
        return switch (kind) {
            case POINT -> FACTORY.createMultiPoint(members.toArray(Point[]::new));
            case LINE -> FACTORY.createMultiLineString(members.toArray(LineString[]::new));
            default -> FACTORY.createMultiPolygon(members.toArray(Polygon[]::new));
        };
    }

    private Geometry single(int kind) {
        if (kind == POINT) {
            Coordinate point = coordinate();
            return Double.isNaN(point.x) && Double.isNaN(point.y) ? FACTORY.createPoint() : FACTORY.createPoint(point);
        }
        if (kind == LINE) {
            return FACTORY.createLineString(coordinates());
        }
        return GeoJsonReader.polygon(IntStream.range(0, count())
                .mapToObj(_ -> FACTORY.createLinearRing(coordinates()))
                .toArray(LinearRing[]::new));
    }

    private Coordinate[] coordinates() {
        return IntStream.range(0, count()).mapToObj(_ -> coordinate()).toArray(Coordinate[]::new);
    }

    private Coordinate coordinate() {
        return new Coordinate(Double.longBitsToDouble(number(Long.BYTES)), Double.longBitsToDouble(number(Long.BYTES)));
    }

    private int count() {
        long count = number(Integer.BYTES);
        if (count > (hex.to() - at) / (2 * Integer.BYTES)) {
            throw cutShort();
        }
        return (int) count;
    }

    private long number(int bytes) {
        if (at + 2 * bytes > hex.to()) {
            throw cutShort();
        }
        long value = 0;
        for (int end = at + 2 * bytes; at < end; at++) {
            value = value << 4 | HexFormat.fromHexDigit(hex.bytes()[at]);
        }
        return isLittleEndian ? Long.reverseBytes(value) >>> (Long.SIZE - Byte.SIZE * bytes) : value;
    }

    private static SqlException cutShort() {
        return Geometries.invalid("its WKB is cut short");
    }

    private static void write(Geometry shape, int srid, ByteBuilder out) {
        switch (shape) {
            case Point point -> {
                writeHeader(POINT, srid, out);
                writePoint(
                        point.isEmpty() ? Double.NaN : point.getX(), point.isEmpty() ? Double.NaN : point.getY(), out);
            }
            case LineString line -> {
                writeHeader(LINE, srid, out);
                writePoints(line, out);
            }
            case Polygon polygon -> {
                writeHeader(POLYGON, srid, out);
                int rings = polygon.isEmpty() ? 0 : 1 + polygon.getNumInteriorRing();
                writeNumber(rings, Integer.BYTES, out);
                for (int ring = 0; ring < rings; ring++) {
                    writePoints(ring == 0 ? polygon.getExteriorRing() : polygon.getInteriorRingN(ring - 1), out);
                }
            }
            default -> {
                writeHeader(POINT + shape.getDimension() + MULTIPLE, srid, out);
                writeNumber(shape.getNumGeometries(), Integer.BYTES, out);
                for (int member = 0; member < shape.getNumGeometries(); member++) {
                    write(shape.getGeometryN(member), 0, out);
                }
            }
        }
    }

    private static void writeHeader(int kind, int srid, ByteBuilder out) {
        writeNumber(1, 1, out);
        writeNumber(srid == 0 ? kind : kind | HAS_SRID, Integer.BYTES, out);
        if (srid != 0) {
            writeNumber(srid, Integer.BYTES, out);
        }
    }

    private static void writePoints(LineString line, ByteBuilder out) {
        writeNumber(line.getNumPoints(), Integer.BYTES, out);
        for (Coordinate point : line.getCoordinates()) {
            writePoint(point.x, point.y, out);
        }
    }

    private static void writePoint(double x, double y, ByteBuilder out) {
        writeNumber(Double.doubleToLongBits(x), Long.BYTES, out);
        writeNumber(Double.doubleToLongBits(y), Long.BYTES, out);
    }

    private static void writeNumber(long value, int bytes, ByteBuilder out) {
        for (int shift = 0; shift < Byte.SIZE * bytes; shift += Byte.SIZE) {
            out.int8(DIGITS[(int) (value >>> (shift + 4)) & 15]).int8(DIGITS[(int) (value >>> shift) & 15]);
        }
    }
}
