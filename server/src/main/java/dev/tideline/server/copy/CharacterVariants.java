package dev.tideline.server.copy;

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

    String toJava(String text) {
        String replaced = text;
        for (int index = 0; index < inJava.length(); index++) {
            replaced = replaced.replace(inPostgres.charAt(index), inJava.charAt(index));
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
