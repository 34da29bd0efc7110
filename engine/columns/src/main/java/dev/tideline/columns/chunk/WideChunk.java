package dev.tideline.columns.chunk;

import dev.tideline.columns.WideVector;
import dev.tideline.columns.wire.WireWriter;

/** 128-bit decimals. The upper word is stored less the lower one's sign, so it takes no bits while values are small. */
record WideChunk(NullMask nulls, PackedLongs excess, PackedLongs low) implements Chunk {
    static void write(WireWriter out, WideVector vector) {
        PackedLongs.write(out, excess(vector), vector.nulls(), vector.size());
        PackedLongs.write(out, vector.low(), vector.nulls(), vector.size());
    }

    static long[] excess(WideVector vector) {
        long[] excess = new long[vector.size()];
        for (int row = 0; row < excess.length; row++) {
            excess[row] = vector.high()[row] - (vector.low()[row] >> 63);
        }
        return excess;
    }

    @Override
    public WideVector read(Slice slice) {
        long[] highs = excess.gather(slice, slice.newLongs());
        long[] lows = low.gather(slice, slice.newLongs());
        for (int i = 0; i < slice.size(); i++) {
            highs[i] += lows[i] >> 63;
        }
        return new WideVector(highs, lows, nulls.gather(slice), slice.size());
    }

    @Override
    public long bytes() {
        return 64 + nulls.bytes() + excess.bytes() + low.bytes();
    }
}
