package dev.tideline.columns.chunk;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.DictionaryBuilder;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.util.Arrays;

/** Text that hardly repeats, row after row: a row's number is its code. */
record PlainTextChunk(NullMask nulls, Dictionary strings) implements Chunk {
    /** Whether more than three rows in four bring a new string, so that codes would save nothing. */
    static boolean suits(TextVector vector) {
        long limit = vector.size() * 3L / 4;
        if (vector.dictionary().size() <= limit) {
            return false;
        }
        DictionaryBuilder distinct = new DictionaryBuilder();
        distinct.addAll(vector, new int[vector.size()], 0);
        if (distinct.size() <= limit) {
            return false;
        }
        // The few that repeat may be the long ones.
        int[] offsets = vector.dictionary().offsets();
        long plainBytes = 0;
        for (int row = 0; row < vector.size(); row++) {
            plainBytes += offsets[vector.codes()[row] + 1] - offsets[vector.codes()[row]];
        }
        return plainBytes <= 2L * distinct.build().usedBytes();
    }

    static void write(WireWriter out, TextVector vector) {
        VectorBuilder inRowOrder = new VectorBuilder(vector.layout());
        for (int row = 0; row < vector.size(); row++) {
            inRowOrder.add(vector, row);
        }
        out.writeDictionary(((TextVector) inRowOrder.build()).dictionary());
    }

    static PlainTextChunk read(WireReader in, NullMask nulls, int rows) {
        Dictionary strings = in.readDictionary();
        if (strings.size() != rows) {
            throw new MalformedException("There are " + strings.size() + " strings for " + rows + " rows");
        }
        return new PlainTextChunk(nulls, strings);
    }

    @Override
    public TextVector read(Slice slice) {
        return new TextVector(Arrays.copyOf(slice.rows(), slice.size()), strings, nulls.gather(slice), slice.size());
    }

    @Override
    public long bytes() {
        return 128 + nulls.bytes() + strings.retainedBytes();
    }
}
