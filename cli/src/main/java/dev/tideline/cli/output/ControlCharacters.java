package dev.tideline.cli.output;

import java.util.regex.Pattern;

/** Data must not be able to steer the terminal, from a row or from an error that quotes it. */
public final class ControlCharacters {
    private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}&&[^\\n\\t]]");

    private ControlCharacters() {}

    public static String escaped(String text) {
        return CONTROL.matcher(text)
                .replaceAll(
                        control -> "\\\\x%02x".formatted((int) control.group().charAt(0)));
    }
}
