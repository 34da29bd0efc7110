package dev.tideline.acceptance.queries;

import java.util.regex.Pattern;

/** One statement, as each server is given it. */
record Spelling(String tideline, String postgres) {
    private static final Pattern CHOICE = Pattern.compile("«(.*?)¦(.*?)»");

    /** Where the two differ, the text says «Tideline's¦PostgreSQL's». */
    static Spelling of(String sql) {
        return new Spelling(
                CHOICE.matcher(sql).replaceAll("$1"), CHOICE.matcher(sql).replaceAll("$2"));
    }
}
