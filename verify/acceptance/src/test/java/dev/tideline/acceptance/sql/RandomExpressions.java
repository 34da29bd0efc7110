package dev.tideline.acceptance.sql;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Random scalar expressions, by filling in templates. A capital letter in braces asks for an expression of that sort. */
final class RandomExpressions {
    enum Sort {
        /** Integers. */
        I("i,i,k,s,l,id", "0,1,2,3,-1,7,NULL::int"),
        /** Decimals. */
        D("d,d,w", "0.25,2.0,-1.5,2.505,NULL::numeric"),
        /** Doubles. */
        F("f", "0.25::float8,2::float8,-1.5::float8"),
        /** Text. */
        T("t", "'a'::text,''::text,'ab'::text,'é'::text,NULL::text"),
        /** Booleans. */
        B("p", "TRUE,FALSE,NULL::boolean"),
        /** Dates and timestamps. */
        W("dt,ts", "DATE '2026-01-01',TIMESTAMP '2026-01-01 08:30:15.25',DATE '2024-02-29'");

        final List<String> columns;
        final List<String> constants;

        Sort(String columns, String constants) {
            this.columns = List.of(columns.split(","));
            this.constants = List.of(constants.split(","));
        }
    }

    private static final String ANY_SORT = """
            CASE WHEN {B} THEN {_} ELSE {_} END;CASE WHEN {B} THEN {_} WHEN {B} THEN {_} END;coalesce({_}, {_});\
            nullif({_}, {_});greatest({_}, {_});least({_}, {_}, {_});""";

    /** These cannot fail on ordinary values. */
    private static final Map<Sort, String> SAFE = Map.of(
            Sort.I, """
            ({I} + {I});({I} - {I});({I} % 5 * {I});({I} / nullif({I}, 0));(- {I});abs({I});length({T});{B}::int;\
            strpos({T}, {T});({W}::date - {W}::date);{F}::int;extract(dow FROM {W})::int;({I} & {I});{I}::bigint""",
            Sort.D, """
            ({D} + {I});({D} - {D});({D} % 7 * 1.5);round({D});round({D}, 1);floor({D});ceil({D});trunc({D}, 1);\
            (- {D});{I}::numeric(25,1);extract(second FROM {W}::timestamp);extract(year FROM {W});coalesce({I}, {D});\
            ({I} % 99 / 4.0);round({I} % 99 / 7.0, 2)""",
            Sort.F, "({F} + {I} % 9);({F} - {F});({F} / 2);floor({F});round({F});abs({F});({I} % 9)::float8",
            Sort.T, """
            ({T} || {T});({T} || {I});lower({T});upper({T});substring({T} FROM 2 FOR 2);left({T}, -1);trim({T});\
            replace({T}, {T}, 'x');concat({T}, {I}, {B});concat_ws({T}, {T}, {T});{I}::text;reverse({T})""",
            Sort.B, """
            ({I} {<} {I});({I} {<} {I});({I} = {I});({D} {<} {I});({D} {<} {D});({F} {<} {I});({F} {<} {D});\
            ({T} {<} {T});({W} {<} {W});({B} {<} {B});({B} AND {B});({B} AND {B});({B} OR {B});({B} OR {B});(NOT {B});\
            ({I} IS NULL);({T} IS NOT NULL);({B} IS NOT TRUE);({B} IS FALSE);({I} IS DISTINCT FROM {I});\
            ({T} IS NOT DISTINCT FROM {T});({I} IN (0, 1, 7));({I} NOT IN (1, NULL));({D} IN (1, 2.5, {I}));\
            ({T} IN ('a', 'b'));({I} BETWEEN {I} AND {D});({T} LIKE 'a%');({T} NOT ILIKE '%_B');(({I}, {T}) {<} ({I}, {T}));\
            ({W}::date {<} DATE '2026-01-01');({T} || {I} - {I} % 3 LIKE {T} || '%' OR NOT {I} + 1 {<} - {I} AND {B});\
            ({T} || 'a' NOT BETWEEN {T} AND {T} || {I} + 1 IS NOT TRUE);({I} & 3 + {I} IN (1, 2) = {B} IS NULL)""",
            Sort.W, """
            ({W} + INTERVAL '1 month');({W} - INTERVAL '1 day 2 hours');({W}::date + ({I} % 9)::int);{W}::date;\
            date_trunc('month', {W}::timestamp);date_trunc('week', {W}::timestamp);date_trunc('hour', {W}::timestamp)""");

    /** These may overflow, divide by zero or meet bad text. */
    private static final Map<Sort, String> RISKY = Map.of(
            Sort.I, "({I} * {I});({I} / {I});({I} % {I});{I}::smallint;{D}::int;{D}::bigint;{F}::bigint;{T}::int",
            Sort.D, "{D}::numeric(8,1);{I}::numeric(12,2);({I} * 0.5);({D} % {D});round({D}, -1);{T}::numeric(5,1)",
            Sort.F,
                    "({F} * {F});({F} / {F});({F} + {F});{D}::float8;{I}::float8;sqrt({F});ln({F});exp({F});power({F}, {F})",
            Sort.T, "{F}::text;{W}::date::text;{B}::text;split_part({T}, '-', 2);lpad({T}, 4, {T});right({T}, 2)",
            Sort.B, "{T}::boolean;({T} LIKE {T} ESCAPE '');({T} ~ '^[0-9]+$')",
            Sort.W, "({W}::date - 1);date_trunc('quarter', {W}::timestamp)");

    private static final Pattern HOLE = Pattern.compile("\\{(.)}");

    private final Random random;
    private final boolean risky;

    RandomExpressions(Random random, boolean risky) {
        this.random = random;
        this.risky = risky;
    }

    /** @param tables the aliases whose columns may be used */
    String of(Sort sort, List<String> tables, int depth) {
        if (depth == 0 || random.nextInt(sort == Sort.B ? 10 : 3) == 0) {
            // PostgreSQL evaluates constants before it starts, and so meets other errors first.
            return risky || random.nextInt(4) > 0
                    ? pick(tables) + "." + pick(sort.columns)
                    : "(" + pick(sort.constants) + ")";
        }
        String templates = risky && random.nextBoolean()
                ? RISKY.get(sort)
                : (random.nextInt(3) == 0 ? ANY_SORT : "") + SAFE.get(sort);
        return HOLE.matcher(pick(List.of(templates.split(";"))))
                .replaceAll(hole -> Matcher.quoteReplacement(
                        switch (hole.group(1)) {
                            case "<" -> comparison();
                            case "_" -> of(sort, tables, depth - 1);
                            default -> of(Sort.valueOf(hole.group(1)), tables, depth - 1);
                        }));
    }

    String comparison() {
        return pick(List.of("=", "<>", "<", "<=", ">", ">="));
    }

    Sort sort() {
        return random.nextBoolean() ? Sort.I : pick(List.of(Sort.values()));
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
