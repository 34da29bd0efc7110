package dev.tideline.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Takes text apart without parsing it, so that the benchmark does not lean on the parser that it checks. */
public final class SqlText {
    private SqlText() {}

    /** Splits where this pattern matches, in any case, outside all brackets and quotes. The parts are stripped. */
    public static List<String> split(String text, String separator) {
        Matcher token = Pattern.compile("(?i)'[^']*'|\"[^\"]*\"|(?<open>[({])|(?<close>[)}])|(?<cut>" + separator + ")")
                .matcher(text);
        List<String> parts = new ArrayList<>();
        int depth = 0;
        int start = 0;
        while (token.find()) {
            if (token.group("open") != null) {
                depth++;
            } else if (token.group("close") != null) {
                depth--;
            } else if (token.group("cut") != null && depth == 0) {
                parts.add(text.substring(start, token.start()).strip());
                start = token.end();
            }
        }
        parts.add(text.substring(start).strip());
        return parts;
    }
}
