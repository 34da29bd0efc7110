package dev.tideline.columns.chunk;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Text as codes into a sorted dictionary, which all the vectors read from it share. */
final class DictionaryChunk extends OrderedChunk {
    private final Dictionary dictionary;

    DictionaryChunk(NullMask nulls, Dictionary dictionary, PackedLongs codes) {
        super(nulls, codes);
        if (!codes.areBelow(dictionary.size())) {
            throw new MalformedException("A code is not in the dictionary");
        }
        this.dictionary = dictionary.markedSorted();
    }

    static void write(WireWriter out, TextVector vector, UsedTexts.Coded coded) {
        out.writeDictionary(coded.sorted());
        PackedLongs.write(out, coded.codes(), vector.nulls(), vector.size());
    }

    @Override
    public TextVector read(Slice slice) {
        long[] stored = numbers.gather(slice, slice.scratch);
        int[] codes = slice.newInts();
        int size = slice.size();
        for (int i = 0; i < size; i++) {
            codes[i] = (int) stored[i];
        }
        return new TextVector(codes, dictionary, nulls.gather(slice), size);
    }

    @Override
    public long bytes() {
        return super.bytes() + dictionary.retainedBytes();
    }

    @Override
    int compare(long number, Object value) {
        byte[] text = ((String) value).getBytes(StandardCharsets.UTF_8);
        int[] offsets = dictionary.offsets();
        return Arrays.compareUnsigned(
                dictionary.bytes(), offsets[(int) number], offsets[(int) number + 1], text, 0, text.length);
    }
}
