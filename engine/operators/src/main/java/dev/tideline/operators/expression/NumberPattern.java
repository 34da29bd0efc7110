package dev.tideline.operators.expression;

import dev.tideline.columns.Numerics;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** to_char of a number and to_number, in PostgreSQL's C locale. */
final class NumberPattern {
    private static final Pattern MARK =
            Pattern.compile("EEEE|FM|MI|PL|PR|RN|SG|SP|TH|eeee|fm|mi|pl|pr|rn|sg|sp|th|[09.,BCDGLSVbcdglsv]");
    private static final Set<String> PLACES = Set.of("9", "0", ".", "D");
    private static final Set<String> REFUSED = Set.of("EEEE", "RN", "V", "B", "C", "SP");

    private final List<TimePatternPart> parts = new ArrayList<>();
    private final List<String> marks = new ArrayList<>();
    private final int wholePlaces;
    private final int fractionPlaces;
    private final boolean hasPoint;
    private final boolean fills;
    /** The first place that shows a leading zero, and the place after the last that shows any zero. */
    private final int firstZero;

    private final int afterLastZero;
    private final boolean signLeads;

    NumberPattern(String pattern) {
        TimePatternPart.checkLength(pattern);
        Matcher mark = MARK.matcher(pattern);
        for (int at = 0; at < pattern.length(); ) {
            if (mark.region(at, pattern.length()).lookingAt()) {
                parts.add(new TimePatternPart(TimePatternPart.Kind.FIELD, mark.group(), true, ""));
                marks.add(parts.getLast().name().replace('D', '.'));
                at = mark.end();
            } else {
                at = TimePatternPart.addText(pattern, at, parts);
            }
        }
        String places = marks.stream().filter(PLACES::contains).collect(Collectors.joining());
        hasPoint = places.contains(".");
        wholePlaces = hasPoint ? places.indexOf('.') : places.length();
        fractionPlaces = hasPoint ? places.length() - wholePlaces - 1 : 0;
        fills = !marks.contains("FM");
        firstZero =
                places.indexOf('0') >= 0 && places.indexOf('0') < wholePlaces ? places.indexOf('0') : Integer.MAX_VALUE;
        afterLastZero = places.replace(".", "").lastIndexOf('0') + 1;
        signLeads = marks.contains("S")
                && marks.subList(0, marks.indexOf("S")).stream()
                                .filter(PLACES::contains)
                                .count()
                        < wholePlaces;
        check();
    }

    private void check() {
        marks.stream().filter(REFUSED::contains).findFirst().ifPresent(mark -> {
            throw SqlException.notSupported(mark + " in a pattern for numbers");
        });
        if (marks.contains("TH") && wholePlaces + fractionPlaces == 0) {
            throw SqlException.notSupported("TH without digits");
        }
        long kindsOfSign = Stream.of(marks.contains("S"), marks.contains("PR"), hasSignInPlace())
                .filter(has -> has)
                .count();
        boolean digitFollowsBracket =
                marks.contains("PR") && marks.indexOf("PR") < Math.max(marks.lastIndexOf("9"), marks.lastIndexOf("0"));
        if (Collections.frequency(marks, ".") > 1
                || Collections.frequency(marks, "S") > 1
                || kindsOfSign > 1
                || digitFollowsBracket) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "a pattern for numbers may have one decimal point and one kind of sign, and PR must follow its digits");
        }
    }

    private boolean hasSignInPlace() {
        return marks.contains("MI") || marks.contains("PL") || marks.contains("SG");
    }

    String format(Object value, Type type) {
        if (!(value instanceof Double number)) {
            BigDecimal rounded = Numerics.number(value, type).setScale(fractionPlaces, RoundingMode.HALF_UP);
            return new Writing(rounded.abs().toPlainString(), rounded.signum() < 0, fractionPlaces).all();
        }
        if (!Double.isFinite(number)) {
            throw SqlException.notSupported("to_char of " + number);
        }
        // No more digits are shown than the type is sure of.
        BigDecimal size = new BigDecimal(Math.abs(number));
        int wholeDigits =
                size.setScale(0, RoundingMode.HALF_EVEN).toPlainString().length();
        int scale = Math.clamp((type.equals(Type.REAL) ? 6 : 15) - wholeDigits, 0, fractionPlaces);
        return new Writing(
                        size.setScale(scale, RoundingMode.HALF_EVEN).toPlainString(),
                        Math.copySign(1, number) < 0,
                        scale)
                .all();
    }

    /** For to_number. */
    NumberReader reader() {
        return new NumberReader(
                parts.stream()
                        .map(part -> part.kind() == TimePatternPart.Kind.FIELD ? part.name() : "")
                        .toList(),
                wholePlaces,
                fractionPlaces);
    }

    private final class Writing {
        private final StringBuilder out = new StringBuilder();
        private final String digits;
        private final boolean negative;
        private final boolean hasBrackets;
        /** The places before the first digit. */
        private final int blanks;
        /** Under FM, the last character of the digits that is shown. Otherwise -1. */
        private final int lastShown;
        /** The place after which a sign that follows is written. */
        private final int lastPlace;

        private final int scale;
        private boolean signed;
        private boolean afterDigit;
        private int place;
        private int next;

        Writing(String plain, boolean negative, int scale) {
            int whole = plain.contains(".") ? plain.indexOf('.') : plain.length();
            this.negative = negative;
            this.scale = scale;
            digits = whole > wholePlaces ? "#".repeat(wholePlaces) + "." + "#".repeat(scale) : plain;
            blanks = Math.max(0, wholePlaces - whole);
            hasBrackets = marks.contains("PR") && (negative || fills);
            signed = hasSignInPlace()
                    ? marks.contains("MI") || marks.contains("SG")
                    : !negative && !fills && !marks.contains("S");
            lastShown = fills || !hasPoint || !digits.contains(".") ? -1 : lastNeeded();
            lastPlace = wholePlaces + scale - 2 + (!signed || blanks > 0 ? 1 : 0) + (hasPoint ? 1 : 0);
        }

        private int lastNeeded() {
            int last = digits.length() - 1;
            while (digits.charAt(last) == '0') {
                last--;
            }
            return afterLastZero > blanks
                    ? Math.max(last, Math.min(digits.length() - 1, afterLastZero - blanks))
                    : last;
        }

        String all() {
            parts.forEach(part -> out.append(part.kind() == TimePatternPart.Kind.FIELD ? mark(part) : part.written()));
            // PostgreSQL's text ends where its digits run out.
            return out.indexOf("\0") < 0 ? out.toString() : out.substring(0, out.indexOf("\0"));
        }

        private String mark(TimePatternPart part) {
            String blank = fills ? " " : "";
            return switch (part.name()) {
                case "9", "0", ".", "D" -> signBefore() + digit(part.written().equals("0"), blank) + signAfter();
                case ",", "G" -> afterDigit ? "," : blank;
                case "L" -> " ";
                case "MI" -> negative ? "-" : blank;
                case "PL" -> negative ? blank : "+";
                case "SG" -> sign();
                case "TH" ->
                    negative || hasPoint || digits.startsWith("#")
                            ? ""
                            : part.inItsCase(TimePatternPart.ordinalSuffix(digits));
                default -> "";
            };
        }

        private String signBefore() {
            if (signed
                    || (place < blanks && place != firstZero)
                    || (isLoneZero() && !endsAtPoint())
                    || (marks.contains("S") && !signLeads)) {
                return "";
            }
            signed = true;
            return marks.contains("S") ? sign() : negative ? (hasBrackets ? "<" : "-") : fills ? " " : "";
        }

        private String digit(boolean showsZero, String blank) {
            afterDigit = place < blanks && place >= firstZero;
            if (place < blanks) {
                return afterDigit ? "0" : blank;
            }
            char character = next < digits.length() ? digits.charAt(next) : '\0';
            String shown = String.valueOf(character);
            if (character != '.' && lastShown >= 0 && next > lastShown && !showsZero) {
                shown = "";
            } else if (character != '.' && isLoneZero()) {
                shown = endsAtPoint() ? "0" : blank;
            } else {
                afterDigit = character != '.';
            }
            next = Math.min(next + 1, digits.length());
            return shown;
        }

        private String signAfter() {
            boolean isLast = lastShown != next && place == lastPlace;
            place++;
            return !isLast
                    ? ""
                    : signed && hasBrackets ? (negative ? ">" : " ") : marks.contains("S") && !signLeads ? sign() : "";
        }

        /** The zero before a point is not shown, unless the pattern asks for zeros. */
        private boolean isLoneZero() {
            return firstZero == Integer.MAX_VALUE && next == 0 && digits.startsWith("0") && scale > 0;
        }

        private boolean endsAtPoint() {
            return lastShown >= 0 && digits.charAt(lastShown) == '.';
        }

        private String sign() {
            return negative ? "-" : "+";
        }
    }
}
