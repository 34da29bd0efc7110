package dev.tideline.server.copy;

/** The escapes of COPY's text format. */
final class Backslashes {
    private static final String CONTROLS = "\b\f\n\r\t\013";
    private static final String LETTERS = "bfnrtv";

    private Backslashes() {}

    /** What follows the backslash that stands for this byte. */
    static byte letter(byte character) {
        int index = CONTROLS.indexOf(character);
        return index < 0 ? character : (byte) LETTERS.charAt(index);
    }

    static boolean isControl(int character) {
        return character >= '\b' && character <= '\r';
    }

    /** Decodes in place, and returns the new end. No backslash may come last. */
    static int decode(byte[] bytes, int from, int to) {
        int written = from;
        int position = from;
        while (position < to) {
            int value = bytes[position++];
            if (value == '\\') {
                boolean hexadecimal =
                        bytes[position] == 'x' && position + 1 < to && Character.digit(bytes[position + 1], 16) >= 0;
                int radix = hexadecimal ? 16 : 8;
                int first = hexadecimal ? position + 1 : position;
                int last = Math.min(to, position + 3);
                value = 0;
                for (position = first; position < last && Character.digit(bytes[position], radix) >= 0; position++) {
                    value = value * radix + Character.digit(bytes[position], radix);
                }
                if (position == first) {
                    int index = LETTERS.indexOf(bytes[position]);
                    value = index < 0 ? bytes[position] : CONTROLS.charAt(index);
                    position++;
                }
            }
            bytes[written++] = (byte) value;
        }
        return written;
    }
}
