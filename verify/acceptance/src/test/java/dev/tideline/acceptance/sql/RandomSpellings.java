package dev.tideline.acceptance.sql;

import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Random queries of one value: the texts of values, well or badly spelled, powers, and regular expressions. */
final class RandomSpellings {
    private final Random random;

    RandomSpellings(long seed) {
        // Neighbouring seeds would begin alike.
        random = new Random(new Random(seed).nextLong());
    }

    String interval() {
        Supplier<String> part = () -> pick(",,,,-,+")
                + whole()
                + (random.nextInt(3) == 0
                        ? ":" + whole() + (random.nextBoolean() ? ":" + whole() : "") + fraction()
                        : fraction()
                                + pick(" , ,")
                                + pick(",us,ms,s,secs,m,minutes,h,hours,d,days,w,mon,months,y,decade,century,ds"))
                + pick(" , , , ,");
        return "SELECT interval '%s%s'".formatted(several(1, 3, part), pick(",,,, ago"));
    }

    String time() {
        String clock = pick(" ,T") + pick("0,00,7,12,23,24") + ":" + whole()
                + (random.nextInt(4) > 0 ? ":" + whole() : "") + fraction();
        String zone = pick(",,,,Z, UTC,+02,-0530, +05:30,+530,+16,-99,+02:60,+020304,+02:03:04,+2,-00");
        return "SELECT %s '%s-%s-%s%s%s%s'"
                .formatted(
                        pick("date,timestamp,timestamp"),
                        pick("2026,2024,1969,0001,100,012,12026"),
                        pick("1,02,12"),
                        pick("1,09,29,31"),
                        random.nextInt(4) > 0 ? clock : "",
                        zone,
                        pick(",,,,, BC, AD, BC +02"));
    }

    String number() {
        return "SELECT '%s'::%s"
                .formatted(
                        pick(",, ,-,+")
                                + pick(",0,7,32767,32768,2147483648,99999")
                                + fraction()
                                + pick(",,,,e2,E-7,e,e+39, "),
                        pick("int2,int,bigint,real,float8,numeric(9\\,2)::text,numeric(30\\,22)::text"));
    }

    /** As whole numbers, so that every digit that both keep is compared. */
    String power() {
        String call = switch (random.nextInt(6)) {
            case 0 -> "sqrt(%s)".formatted(decimal());
            case 1 -> "%s(%s)".formatted(pick("ln,log"), decimal());
            case 2 -> "log(%s, %s)".formatted(decimal(), decimal());
            case 3 -> "power(%s, %s)".formatted(pick(",-") + pick("0.9,1.15,1.0825,1.5"), 9 + random.nextInt(30));
            default -> "power(%s, %s%s)".formatted(decimal(), pick(",-"), pick("0.5,0.25,1.5,0.123"));
        };
        return "SELECT (round(%s, 16)::numeric(38,18))::text".formatted(call);
    }

    /** Nothing is subtracted, so the first digits do not depend on the last. A double shows them, whatever the size. */
    String magnitude() {
        String value = positive(3);
        String query = switch (random.nextInt(5)) {
            case 0 -> "SELECT %s(%s)::float8".formatted(pick("sum,avg,min,max"), value);
            case 1 ->
                "SELECT %s(%s * n)::float8"
                        .formatted(
                                pick("variance,var_pop,stddev,stddev_pop"),
                                positive(2).replace("(n)", "3"));
            case 2 ->
                "SELECT n, (%s(%s) OVER (ORDER BY n ROWS 1 PRECEDING))::float8".formatted(pick("sum,avg,max"), value);
            default -> "SELECT n, (%s)::float8".formatted(value);
        };
        return query + " FROM generate_series(1, 3) n ORDER BY 1";
    }

    private String positive(int depth) {
        if (depth == 0) {
            String number = (1 + random.nextInt(999)) + fraction() + pick(",,e-3,e-9,e-17,e-22,e7,e12");
            return pick("%s::numeric,((n) * %s::numeric),((n) * %s::float8)::numeric,((n) || '' || '%s')::numeric")
                    .formatted(number);
        }
        return pick("(%s / %s),(%s / %s),(%s * %s),(%s + %s),sqrt(%s),power(%s\\, -0.5),power(%s\\, 1.25),exp(least(%s\\, 40.5)),"
                        + "exp(-least(%s\\, 40.5)),ln(2 + %s),greatest(%s\\, %s),CASE WHEN (n) > 1 THEN %s ELSE %s END")
                .formatted(positive(depth - 1), positive(random.nextInt(depth)));
    }

    String extraction() {
        String text = several(0, 8, () -> pick("a,a,a,b,b,c,A,😀"));
        String pattern = alternatives(2);
        return random.nextBoolean()
                ? "SELECT substring('%s' FROM '%s')".formatted(text, pattern)
                : "SELECT regexp_replace('%s', '%s', '<\\1|\\2|\\3>', '%s')".formatted(text, pattern, pick(",g,i"));
    }

    private String alternatives(int depth) {
        return several(1, 3, () -> atom(depth)) + (random.nextInt(4) == 0 ? "|" + alternatives(depth) : "");
    }

    private String atom(int depth) {
        if (random.nextInt(20) == 0) {
            return pick("^,$");
        }
        String atom = depth > 0 && random.nextInt(5) < 2
                ? pick("(,(,(,(?:") + alternatives(depth - 1) + ")"
                : pick("a,a,b,c,.,[ab],[^a],\\w");
        return atom + pick(",,,,,*,+,?,?,{2},{0\\,2},{1\\,2}");
    }

    private String decimal() {
        return pick("0,1,1,2,12,144,99999,123456789") + "." + digits(1 + random.nextInt(4));
    }

    private String whole() {
        return pick("0,00,1,2,07,12,30,45,59,59,60,75,002");
    }

    private String fraction() {
        return switch (random.nextInt(8)) {
            case 0 -> "." + digits(1 + random.nextInt(3));
            case 1 -> "." + digits(random.nextInt(20));
            case 2 -> "." + digits(6) + pick("5,50000000000001");
            default -> "";
        };
    }

    private String digits(int count) {
        return several(count, count, () -> "" + random.nextInt(10));
    }

    private String several(int least, int most, Supplier<String> item) {
        return Stream.generate(item).limit(random.nextInt(least, most + 1)).collect(Collectors.joining());
    }

    /** Commas part the choices, unless a backslash comes before them. */
    private String pick(String choices) {
        String[] each = choices.split("(?<!\\\\),", -1);
        return each[random.nextInt(each.length)].replace("\\,", ",");
    }
}
