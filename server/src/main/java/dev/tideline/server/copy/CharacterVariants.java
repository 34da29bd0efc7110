package dev.tideline.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.Headroom;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.Charset;

/** The characters of an encoding to which Java and PostgreSQL give different code points, in the same order. */
record CharacterVariants(String inJava, String inPostgres) {
    /** Later editions of GB18030 than PostgreSQL's exchanged the codes of these with those of private characters. */
    private static final String GB_STANDARD = "︐︒︑︓︔︕︖︗︘︙ḿ龴龵龶龷龸龹龺龻";

    private static final String GB_PRIVATE =
            "\ue78d\ue78e\ue78f\ue790\ue791\ue792\ue793\ue794\ue795\ue796\ue7c7\ue81e\ue826\ue82b\ue82c\ue832\ue843\ue854\ue864";

    static CharacterVariants of(Charset encoding) {
        return switch (encoding.name()) {
            case "EUC-JP" -> new CharacterVariants("—〜‖−¢£¬¦", "―～∥－￠￡￢￤");
            case "GBK" -> new CharacterVariants("♁", "⊕");
            case "GB18030" -> new CharacterVariants(GB_STANDARD + GB_PRIVATE, GB_PRIVATE + GB_STANDARD);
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
        if (from.isEmpty()) {
            return text;
        }
        char[] characters = text.toCharArray();
        translate(characters, 0, characters.length, from, to);
        return new String(characters);
    }

    private static void translate(char[] characters, int start, int end, String from, String to) {
        for (int at = start; at < end; at++) {
            int index = from.indexOf(characters[at]);
            if (index >= 0) {
                characters[at] = to.charAt(index);
            }
        }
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
                translate(target, from, from + count, inJava, inPostgres);
                return count;
            }

            @Override
            public void close() throws IOException {
                decoded.close();
            }
        };
    }
}
