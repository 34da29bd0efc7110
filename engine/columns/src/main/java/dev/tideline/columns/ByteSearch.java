package dev.tideline.columns;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** Finds a run of bytes. It looks at many places at a time, and compares only where the run's first and last bytes fit. */
public final class ByteSearch {
    private static final long ONES = 0x0101010101010101L;
    private static final int LONG_RUN = 64;

    /** A search of so many bytes takes well under a millisecond. */
    private static final int BYTES_BETWEEN_CHECKS = 1 << 16;

    /** Vector code is very slow until it has been compiled, which only long searches soon bring about. */
    private static final int LEAST_SIMD_BYTES = 1 << 10;

    private static final boolean SIMD =
            ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent() && Simd.hasHardware();

    private ByteSearch() {}

    /** Where a run that is not empty first occurs between two places, or -1. It can be cancelled. */
    public static int indexOf(byte[] text, int from, int to, byte[] run, int runFrom, int runTo) {
        int reach = runTo - runFrom - 1;
        int end = to - reach;
        for (int at = from; at < end; ) {
            int limit = end - at > BYTES_BETWEEN_CHECKS ? at + BYTES_BETWEEN_CHECKS : end;
            at = SIMD && limit - at >= LEAST_SIMD_BYTES
                    ? Simd.likelyPlace(text, at, limit, run, runFrom, reach)
                    : likelyPlace(text, at, limit, run[runFrom], run[runFrom + reach], reach);
            if (reach > LONG_RUN || (at == limit && limit < end)) {
                Cancellation.check();
            }
            if (at < limit) {
                if (Arrays.equals(text, at, at + reach + 1, run, runFrom, runTo)) {
                    return at;
                }
                at++;
            }
        }
        return -1;
    }

    /** A place before which the run cannot begin, which is the limit if there is none before it. */
    private static int likelyPlace(byte[] text, int from, int limit, byte first, byte last, int reach) {
        long firsts = ONES * (first & 0xFF);
        long lasts = ONES * (last & 0xFF);
        int at = from;
        for (int end = Math.min(limit, text.length - reach - Long.BYTES + 1); at < end; at += Long.BYTES) {
            long differences =
                    (LittleEndian.getLong(text, at) ^ firsts) | (LittleEndian.getLong(text, at + reach) ^ lasts);
            long likely = differences - ONES & ~differences & TextView.TOPS;
            if (likely != 0) {
                return Math.min(limit, at + Long.numberOfTrailingZeros(likely) / Byte.SIZE);
            }
        }
        while (at < limit && text[at] != first) {
            at++;
        }
        return Math.min(at, limit);
    }

    /** Loaded only if the JDK's vector module is there. */
    private static final class Simd {
        private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED;

        static boolean hasHardware() {
            return SPECIES.length() >= 32 && SPECIES.length() <= Long.SIZE;
        }

        /** It tries the middle byte too, since leaving this loop costs more than a step of it. */
        static int likelyPlace(byte[] text, int from, int limit, byte[] run, int runFrom, int reach) {
            byte first = run[runFrom];
            byte middle = run[runFrom + reach / 2];
            byte last = run[runFrom + reach];
            int at = from;
            for (; at <= limit - SPECIES.length(); at += SPECIES.length()) {
                long likely =
                        places(text, at, first) & places(text, at + reach / 2, middle) & places(text, at + reach, last);
                if (likely != 0) {
                    return at + Long.numberOfTrailingZeros(likely);
                }
            }
            return ByteSearch.likelyPlace(text, at, limit, first, last, reach);
        }

        private static long places(byte[] text, int at, byte wanted) {
            return ByteVector.fromArray(SPECIES, text, at).eq(wanted).toLong();
        }
    }
}
