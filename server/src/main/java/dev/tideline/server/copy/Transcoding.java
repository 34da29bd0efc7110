package dev.tideline.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.Encodings;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import org.apache.commons.io.input.ReaderInputStream;

/** Converts between UTF-8, in which records are parsed and written, and the encoding that a user names. */
final class Transcoding {
    private Transcoding() {}

    /** Reading the result throws {@link CharacterCodingException} at bytes that are not in the encoding. */
    static InputStream toUtf8(InputStream in, Charset encoding) throws IOException {
        return encoding.equals(UTF_8)
                ? in
                : ReaderInputStream.builder()
                        .setReader(CharacterVariants.of(encoding).reading(new InputStreamReader(in, decoder(encoding))))
                        .setCharset(UTF_8)
                        .get();
    }

    static byte[] fromUtf8(byte[] text, int length, Charset encoding) {
        try {
            CharBuffer characters =
                    CharBuffer.wrap(CharacterVariants.of(encoding).toJava(new String(text, 0, length, UTF_8)));
            ByteBuffer encoded = encoding.newEncoder().encode(characters.duplicate());
            // Some encoders put a similar character for one that they lack, even a backslash for a yen sign.
            if (!decoder(encoding).decode(encoded.duplicate()).equals(characters)) {
                throw new CharacterCodingException();
            }
            byte[] bytes = new byte[encoded.remaining()];
            encoded.get(bytes);
            return bytes;
        } catch (CharacterCodingException e) {
            throw new SqlException(
                    SqlState.UNTRANSLATABLE_CHARACTER, "a character has no equivalent in the encoding " + encoding, e);
        }
    }

    private static CharsetDecoder decoder(Charset encoding) {
        return encoding.name().equals(Encodings.BIG5) ? new Big5Decoder(encoding) : encoding.newDecoder();
    }
}
