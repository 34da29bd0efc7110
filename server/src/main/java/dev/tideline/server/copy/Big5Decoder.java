package dev.tideline.server.copy;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;

/** Refuses the five codes on which the tables of BIG5 disagree. PostgreSQL reads each as a replacement character. */
final class Big5Decoder extends CharsetDecoder {
    private final CharsetDecoder table;

    Big5Decoder(Charset encoding) {
        super(encoding, 0.5f, 1);
        this.table = encoding.newDecoder();
    }

    @Override
    protected CoderResult decodeLoop(ByteBuffer in, CharBuffer out) {
        int limit = in.limit();
        int end = firstDisputed(in);
        CoderResult result = table.decode(in.limit(end), out, false);
        in.limit(limit);
        return result.isUnderflow() && end < limit ? CoderResult.unmappableForLength(2) : result;
    }

    private static int firstDisputed(ByteBuffer in) {
        for (int at = in.position(); at + 1 < in.limit(); at += in.get(at) < 0 ? 2 : 1) {
            int code = in.getChar(at);
            if (code == 0xA15A || code == 0xA1FE || code == 0xA240 || code == 0xA2CC || code == 0xA2CE) {
                return at;
            }
        }
        return in.limit();
    }
}
