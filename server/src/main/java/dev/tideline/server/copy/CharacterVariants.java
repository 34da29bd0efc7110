package dev.tideline.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.Headroom;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.Charset;

/** The characters of an encoding to which Java and PostgreSQL give different code points, in the same order. */
record CharacterVariants(String inJava, String inPostgres) {
    static CharacterVariants of(Charset encoding) {
        return switch (encoding.name()) {
            case "EUC-JP" -> new CharacterVariants("—〜‖−¢£¬¦", "―～∥－￠￡￢￤");
            case "GBK" -> new CharacterVariants("♁", "⊕");
            default -> new CharacterVariants("", "");
        };
    }

    /** The characters that PostgreSQL writes as a similar one. Some of those must be escaped, so this comes first. */
    static byte[] withStandIns(byte[] field, Charset encoding) {
        return encoding.name().equals("windows-31j")
                ? Headroom.call(
                        4L * field.length,
                        () -> translate(new String(field, UTF_8), "〜‖−¢£¬¥‾", "～∥－￠￡￢\\~")
                                .getBytes(UTF_8))
                : field;
    }

    String toJava(String text) {
        return translate(text, inPostgres, inJava);
    }

    private static String translate(String text, String from, String to) {
        String replaced = text;
        for (int index = 0; index < from.length(); index++) {
            replaced = replaced.replace(from.charAt(index), to.charAt(index));
        }
        return replaced;
    }

    /** What Java has decoded, with PostgreSQL's code points. */
    Reader reading(Reader decoded) {
        if (inJava.isEmpty()) {
            return decoded;
        }
        return new Reader() {
            @Override
            public int read(char[] target, int from, int length) throws IOException {
                int count = decoded.read(target, from, length);
                for (int at = from; at < from + count; at++) {
                    int index = inJava.indexOf(target[at]);
                    if (index >= 0) {
                        target[at] = inPostgres.charAt(index);
                    }
                }
                return count;
            }

            @Override
            public void close() throws IOException {
                decoded.close();
            }
        };
    }
}
