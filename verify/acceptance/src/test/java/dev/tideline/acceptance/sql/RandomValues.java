package dev.tideline.acceptance.sql;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random queries over the types that have a syntax of their own, and over the patterns of to_char and to_timestamp. Each
 * expression is well typed, and its literals are a little damaged now and then.
 */
final class RandomValues {
    static final String TABLE =
            "CREATE TABLE mixed (id integer, n integer[], s text[], j json, b jsonb, y bytea, m time, u uuid)";

    private static final List<String> WORDS =
            List.of("a", "b", "", "kg", "a b", "NULL", "é", "x\"y", "\\", "{", "0", "-1");
    private static final List<String> NUMBERS =
            List.of("0", "1", "-1", "2", "1.0", "1.50", "-0.0", "1e2", "63", "64", "5000000000");

    /** For each type, the forms that give it. A name in angle brackets is an expression, and one after a dollar a literal. */
    private static final Map<String, List<String>> FORMS = Map.of(
            "int",
                    forms(
                            "id; $small; cardinality(<ints>); array_length(<texts>, 1); (<ints>)[<int>]; array_position(<ints>, <int>); length(<bytea>); array_position(<texts>, <text>); (SELECT sum(e) FROM unnest(<ints>) e)::integer"
                                    + "; width_bucket(<int>, <ints>); regexp_count(<text>, '[ab]|', <int>); array_lower(<ints>, 1); array_upper(<texts>, <int>); array_ndims(<ints>); get_byte(<bytea>, <int>); json_array_length(<json>); jsonb_array_length(<jsonb>); <int> << <int>; <int> >> <int>; position(<bytea> IN <bytea>); (SELECT a FROM jsonb_to_record(<jsonb>) r (a integer))"),
            "text",
                    forms(
                            "$word::text; (<texts>)[<int>]; <jsonb> ->> $word; <json> ->> $word; <json> ->> <int>; <jsonb> #>> <texts>; <json> #>> <texts>; array_to_string(<texts>, $word, $word); jsonb_typeof(<jsonb>); encode(<bytea>, 'escape'); encode(<bytea>, 'base64'); (<texts>)::text; jsonb_pretty(<jsonb>); format('%L %s', <text>, <ints>); u::text; ROW(<text>, <ints>)::text"
                                    + "; regexp_substr(<text>, '.b?', 1, <int>); overlay(<text> PLACING <text> FROM <int>); array_dims(<ints>); convert_from(<bytea>, 'UTF8'); md5(<bytea>); json_typeof(<json>); jsonb_extract_path_text(<jsonb>, <text>, <text>); quote_ident(<text>); quote_nullable(<text>); (SELECT max(b) FROM json_to_recordset(<json>) r (b text)); (SELECT max(key || value) FROM jsonb_each_text(<jsonb>)); pg_size_pretty(<int> * 123456789::bigint); (parse_ident(<text>))[1]"),
            "ints",
                    forms(
                            "n; $ints::integer[]; ARRAY[<int>, <int>]; <ints> || <ints>; <ints> || <int>; array_cat(<ints>, NULL)::integer[]; array_remove(<ints>, <int>); array_replace(<ints>, <int>, <int>); array_positions(<texts>, <text>); ARRAY(SELECT e FROM unnest(<ints>) e ORDER BY e DESC); n[<int>:<int>] || <int>"
                                    + "; array_fill(<int>, ARRAY[<int> % 9]); trim_array(<ints>, <int>); array_append(<ints>, <int>)"),
            "texts",
                    forms(
                            "s; $texts::text[]; ARRAY[<text>]; array_prepend(<text>, <texts>); string_to_array(<text>, $word); regexp_split_to_array(<text>, ' *'); (<ints>)::text[]; s[<int>:] || <text>"
                                    + "; regexp_match(<text>, '(a)?(.)'); ARRAY(SELECT k FROM jsonb_object_keys(<jsonb>) k ORDER BY k); ARRAY(SELECT e FROM json_array_elements_text(<json>) e ORDER BY e)"),
            "json",
                    forms(
                            "j; $json::json; <json> -> $word; <json> -> <int>; <json> #> <texts>; (<jsonb>)::json; to_json(<texts>); json_build_object($word, <json>); json_build_array(<int>, <time>); json_strip_nulls(<json>)"
                                    + "; json_object(<texts>); array_to_json(<ints>); json_extract_path(<json>, <text>); (SELECT json_agg(e ORDER BY e) FROM unnest(<texts>) e)"),
            "jsonb",
                    forms(
                            "b; $json::jsonb; <jsonb> -> $word; <jsonb> -> <int>; <jsonb> #> <texts>; <jsonb> || <jsonb>; <jsonb> - <text>; <jsonb> - <int>; <jsonb> #- <texts>; jsonb_set(<jsonb>, <texts>, <jsonb>, <bool>); jsonb_insert(<jsonb>, <texts>, <jsonb>, <bool>); (<json>)::jsonb; jsonb_strip_nulls(<jsonb>); to_jsonb(<bytea>)"
                                    + "; jsonb_object(<texts>, <texts>); <jsonb> - <texts>; jsonb_build_object(<text>, <ints>); jsonb_build_array(<jsonb>, <bool>); (SELECT jsonb_object_agg(key, value) FROM jsonb_each(<jsonb>)); (SELECT jsonb_agg(e ORDER BY p DESC) FROM jsonb_array_elements(<jsonb>) WITH ORDINALITY a (e, p))"
                                    + "; jsonb_concat(<jsonb>, <jsonb>); jsonb_delete(<jsonb>, <text>); jsonb_delete_path(<jsonb>, <texts>)"),
            "bytea",
                    forms(
                            "y; $word::bytea; <bytea> || <bytea>; substr(<bytea>, <int>); convert_to(<text>, 'UTF8'); sha256(<bytea>)"
                                    + "; sha512(<bytea>); decode(<text>, 'escape')"),
            "time",
                    forms("m; $time::time; <time> + <int> * interval '7 hours 0.5 seconds'; (<time> - <time>)::time"
                            + "; make_time(<int>, 30, 1.5); <time> - interval '25 hours'"),
            "bool",
                    forms(
                            "<ints> < <ints>; <texts> <= <texts>; <jsonb> < <jsonb>; <jsonb> = <jsonb>; <bytea> > <bytea>; <time> >= <time>; <jsonb> @> <jsonb>; <jsonb> ? <text>; <jsonb> ?| <texts>; <ints> @> <ints>; <texts> && <texts>; <int> = ANY (<ints>); <text> < ALL (<texts>); u < md5(<text>)::uuid"
                                    + "; <jsonb> ?& <texts>; <jsonb> <@ <jsonb>; <texts> <@ <texts>; <text> = ANY (<texts>); <int> <= ALL (<ints>); <ints> && <ints>"
                                    + "; jsonb_contains(<jsonb>, <jsonb>); jsonb_contained(<jsonb>, <jsonb>); jsonb_exists(<jsonb>, <text>); jsonb_exists_any(<jsonb>, <texts>); jsonb_exists_all(<jsonb>, <texts>)"));

    private static final List<String> TIME_FIELDS = List.of("""
            YYYY YYY YY Y IYYY IY MM MON Mon Month month DD DDD DY Day D ID IW IDDD WW W Q CC J RM HH HH12 HH24 MI SS SSSS MS US FF2 FF5 \
            AM p.m. BC a.d. TZH TZM FMDD FMMonth FMHH12 DDth FX yyyy mm dd "T" x""".split(" "));

    private final Random random;

    RandomValues(long seed) {
        random = new Random(seed);
    }

    private static List<String> forms(String listed) {
        return List.of(listed.split("; "));
    }

    String rows() {
        return IntStream.rangeClosed(1, 12)
                .mapToObj(id -> Stream.of("ints", "texts", "json", "json", "word", "time")
                        .map(kind -> random.nextInt(8) == 0
                                ? "NULL"
                                : quoted(literal(kind).replace(kind.equals("word") ? "\\" : "\0", "")))
                        .collect(Collectors.joining(", ", "(" + (id - 3) + ", ", ", md5('" + id + "')::uuid)")))
                .collect(Collectors.joining(", ", "INSERT INTO mixed VALUES ", ""));
    }

    String query() {
        String type = oneOf(FORMS.keySet().stream().sorted().toList());
        return switch (random.nextInt(type.equals("json") ? 1 : 5)) {
            case 1 -> "SELECT id FROM mixed ORDER BY %s, id".formatted(expression(type, 2));
            case 2 ->
                "SELECT count(*), array_agg(id ORDER BY id) FROM mixed GROUP BY %s".formatted(expression(type, 2));
            default -> "SELECT id, %s AS v FROM mixed".formatted(expression(type, 3));
        };
    }

    String patternQuery() {
        String pattern = quoted(several(5, () -> oneOf(TIME_FIELDS) + oneOf(List.of("", " ", "-", ":", "/ ")), ""));
        String moment = "timestamptz '%d-0%d-%d %s'"
                .formatted(1890 + random.nextInt(150), 1 + random.nextInt(9), 1 + random.nextInt(28), literal("time"));
        return switch (random.nextInt(6)) {
            case 0 -> "SELECT to_char(%s, %s || ' OF TZ Y,YYY')".formatted(moment, pattern);
            case 1 ->
                "SELECT to_char(interval '%d months %d days %d seconds', %s)"
                        .formatted(
                                random.nextInt(-30, 30),
                                random.nextInt(-40, 40),
                                random.nextInt(-200_000, 200_000),
                                pattern);
            case 2 -> "SELECT to_timestamp(to_char(%s, %s), %2$s)".formatted(moment, pattern);
            case 3 ->
                "SELECT to_date(replace(to_char(%s, %s), '%s', '%s'), %2$s)"
                        .formatted(
                                moment,
                                pattern,
                                oneOf(List.of("0", " ", "-", "1")),
                                oneOf(List.of("", "  ", "9", ".")));
            default ->
                "SELECT to_char(%s%s::%s, '%s')"
                        .formatted(
                                oneOf(List.of("", "", "-")),
                                oneOf(List.of("0", "0.04", "0.5", "1", "12", "12.345", "485", "1234567.891", "99.996")),
                                oneOf(List.of("numeric", "integer", "float8", "real")),
                                numberPattern());
        };
    }

    private String numberPattern() {
        String whole = several(6, () -> oneOf(List.of("9", "9", "9", "0", ",9", "G9")), "");
        String fraction = random.nextBoolean()
                ? ""
                : oneOf(List.of(".", "D")) + several(4, () -> oneOf(List.of("9", "9", "0")), "");
        return oneOf(List.of("", "", "FM"))
                + oneOf(List.of("", "", "", "S", "MI", "SG", "L", "\"€ \""))
                + whole
                + fraction
                + oneOf(List.of("", "", "", "S", "MI", "PR", "PL", "th", " %"));
    }

    private String expression(String type, int depth) {
        List<String> forms = FORMS.get(type);
        String form = depth > 0
                ? oneOf(forms)
                : type.equals("bool") ? "true" : forms.get(type.equals("text") ? 0 : random.nextInt(2));
        String filled = Pattern.compile("<(\\w+)>|\\$(\\w+)")
                .matcher(form)
                .replaceAll(hole -> Matcher.quoteReplacement(
                        hole.group(1) != null
                                ? expression(hole.group(1), random.nextInt(depth))
                                : hole.group(2).equals("small")
                                        ? Integer.toString(random.nextInt(-2, 4))
                                        : quoted(damaged(literal(hole.group(2))))));
        return "(" + filled + ")";
    }

    private String literal(String kind) {
        return switch (kind) {
            case "ints" -> "{" + several(4, () -> oneOf(List.of("0", "1", "2", "-1", "64", "NULL", " 3 ")), ",") + "}";
            case "texts" -> "{" + several(3, () -> random.nextInt(9) == 0 ? "null" : string(), ",") + "}";
            case "json" -> json(3);
            case "time" ->
                "%d:%02d:%02d.%d"
                        .formatted(random.nextInt(24), random.nextInt(60), random.nextInt(60), random.nextInt(999_999));
            default -> oneOf(WORDS);
        };
    }

    private String json(int depth) {
        return switch (random.nextInt(depth > 0 ? 8 : 3)) {
            case 0 -> oneOf(NUMBERS);
            case 1 -> string();
            case 2 -> oneOf(List.of("null", "true", "false"));
            case 3, 4 -> "[" + several(3, () -> json(depth - 1), ", ") + "]";
            default -> "{" + several(4, () -> string() + oneOf(List.of(":", " : ")) + json(depth - 1), ",") + "}";
        };
    }

    private String string() {
        return '"' + oneOf(WORDS).replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }

    private String damaged(String text) {
        int at = text.isEmpty() || random.nextInt(25) > 0 ? -1 : random.nextInt(text.length());
        return at < 0
                ? text
                : text.substring(0, at) + oneOf(List.of("", " ", ",", "\"", "\\")) + text.substring(at + 1);
    }

    private String several(int most, Supplier<String> one, String between) {
        return Stream.generate(one).limit(random.nextInt(most + 1)).collect(Collectors.joining(between));
    }

    private static String quoted(String text) {
        return "'" + text + "'";
    }

    private String oneOf(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
