package dev.tideline.columns.chunk;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.util.Arrays;

/** Text that hardly repeats, row after row: a row's number is its code. */
record PlainTextChunk(NullMask nulls, Dictionary strings) implements Chunk {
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
