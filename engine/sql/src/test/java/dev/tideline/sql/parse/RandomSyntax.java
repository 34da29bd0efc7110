package dev.tideline.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Random queries from all of the grammar. Their syntax is valid, and some make sense over a table t (a, b, s). */
final class RandomSyntax {
    /** A word in angle brackets is a rule. The first choice of each rule leads to an end. */
    private static final Map<String, List<String>> RULES = Map.ofEntries(
            rule("<query>", """
                <set>; <set>; <set>; <set> ORDER BY <key>; <set> LIMIT <value> OFFSET <value>; <set> FETCH FIRST 2 ROWS ONLY
                <set> ORDER BY <key> , <key> FETCH NEXT 1 ROW WITH TIES; <set> FOR NO KEY UPDATE OF t SKIP LOCKED
                WITH w AS ( <query> ) <set>; WITH RECURSIVE w ( a , b ) USING KEY ( a , min ( b ) ) AS ( <select> UNION <select> ) <set>
                WITH RECURSIVE w AS ( <query> ) SEARCH DEPTH FIRST BY a SET o CYCLE a , b SET m TO 1 DEFAULT 0 USING p <set>"""),
            rule(
                    "<set>",
                    "<select>; <select>; <select>; <set> UNION ALL <select>; <set> INTERSECT <select>; <set> EXCEPT <select>"),
            rule("<select>", """
                SELECT <test> FROM t; SELECT <test> AS c FROM <from> WHERE <test>; SELECT <value>; TABLE t; ( <query> )
                VALUES ( <test> ) , ( <value> ); SELECT DISTINCT ON ( <value> ) t . * , <value> c FROM <from> , <from>
                SELECT <call> FROM t GROUP BY <group> HAVING <test>; SELECT <call> OVER v FROM t WINDOW v AS ( <window> )"""),
            rule("<from>", """
                <table>; <table>; <from> JOIN <from> ON <test>; <from> LEFT JOIN <table> USING ( a ); <from> NATURAL FULL JOIN <table>"""),
            rule("<table>", """
                t; t AS u ( c ); w; ( <query> ) q; LATERAL ( <query> ) AS l; ( <from> CROSS JOIN <table> ) j
                generate_series ( 1 , <value> ) g; t TABLESAMPLE system ( 1 ) REPEATABLE ( <value> )
                ROWS FROM ( f ( ) AS ( c <type> ) , f ( <value> ) ) WITH ORDINALITY; f ( ) r ( c <type> )"""),
            rule(
                    "<group>",
                    "a; <value>; ( ); ROLLUP ( a , ( b , <value> ) ); CUBE ( <value> ); GROUPING SETS ( <group> , <group> )"),
            rule("<key>", "1; <test> DESC NULLS LAST; <value> USING <"),
            rule("<window>", """
                ORDER BY a; PARTITION BY <test> ORDER BY <key>; ORDER BY a RANGE BETWEEN <value> PRECEDING AND CURRENT ROW
                ROWS <value> PRECEDING; GROUPS UNBOUNDED PRECEDING EXCLUDE TIES"""),
            rule("<test>", """
                <value>; <value>; <value>; <test> AND <test>; <test> OR NOT <test>; <value> <= <value>; <value> IS NOT NULL
                <value> IS DISTINCT FROM <value>; <value> NOT BETWEEN SYMMETRIC <value> AND <value>; <value> IN ( <value> , <test> )
                <value> NOT IN ( <query> ); <value> > ALL ( <query> ); <value> LIKE ANY ( <value> ); EXISTS ( <query> )
                <value> ILIKE <value> ESCAPE '!'; <value> SIMILAR TO <value>; <value> IS NORMALIZED"""),
            rule("<value>", """
                <atom>; <atom>; <atom>; <atom>; <atom>; <atom>; <call>; <value> + <value>; <value> * - <value>; <value> || <value>
                ( <test> ); ( <query> ); ( <value> :: <type> ); CASE <value> WHEN <value> THEN <test> END
                CASE WHEN <test> THEN <value> ELSE <value> END; <call> OVER ( <window> ); <rare>"""),
            rule("<rare>", """
                ROW ( ); ( <value> , <test> ); ARRAY [ [ <test> ] , [ ] ]; ARRAY ( <query> ); a [ <test> ] [ : <value> ]; ( <test> ) . c
                <value> -> <value>; @ <value>; <value> ^ <value>; <value> COLLATE "C"; <value> AT TIME ZONE <value>; DEFAULT
                f ( c => <test> , VARIADIC <value> ); json_value ( <value> , '$' PASSING a AS c DEFAULT <value> ON ERROR )"""),
            rule("<call>", """
                count ( * ); abs ( <test> ); coalesce ( <value> , <value> ); sum ( DISTINCT <value> ) FILTER ( WHERE <test> )
                string_agg ( s , ',' ORDER BY <key> ); percentile_disc ( 0.5 ) WITHIN GROUP ( ORDER BY <key> ); random ( )
                length ( trim ( BOTH <value> FROM substring ( <value> FROM <value> ) ) ); lag ( CAST ( <test> AS <type> ) )"""),
            rule("<atom>", "a; b; t . a; s; 1; 2; 2.5e1; '3'; NULL; TRUE; $1; current_date; interval '1' day"),
            rule("<type>", "int; text; numeric ( 9 , 2 ); double precision; timestamp with time zone; int [ ]"));

    private RandomSyntax() {}

    static List<String> query(Random random) {
        List<String> words = new ArrayList<>();
        expand("<query>", 3 + random.nextInt(8), random, words);
        return words;
    }

    private static void expand(String word, int depth, Random random, List<String> words) {
        List<String> choices = RULES.get(word);
        if (choices == null) {
            words.add(word);
            return;
        }
        String choice = choices.get(depth > 0 || word.equals("<atom>") ? random.nextInt(choices.size()) : 0);
        for (String part : choice.split(" ", -1)) {
            expand(part, depth - 1, random, words);
        }
    }

    private static Map.Entry<String, List<String>> rule(String name, String choices) {
        return Map.entry(name, List.of(choices.split("; |\n")));
    }
}
