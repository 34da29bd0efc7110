package dev.tideline.sql.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.Span;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trees are equal when they say the same, so most cases pair a form with a plainer way to write it. */
class QueryGrammarTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
        a OR b AND NOT c = d                   ; a OR (b AND (NOT (c = d)))
        NOT a IS NULL                          ; NOT (a IS NULL)
        a = b IS NULL = c                      ; ((a = b) IS NULL) = c
        a = NOT b = c                          ; a = (NOT (b = c))
        a IS DISTINCT FROM b = c               ; a IS DISTINCT FROM (b = c)
        a < b BETWEEN c AND d AND e            ; (a < (b BETWEEN c AND d)) AND e
        a || b LIKE c || d ESCAPE e || f       ; (a || b) LIKE (c || d) ESCAPE (e || f)
        a IN (b) IN (c)::int                   ; ((a IN (b)) IN (c))::int
        a = ANY (b) || c                       ; (a = SOME (b)) || c
        a -> b ->> c + d                       ; (a -> b) ->> (c + d)
        ~ a + b & c                            ; (~ (a + b)) & c
        a - b - c * d % e                      ; (a - b) - ((c * d) % e)
        a * b OPERATOR(pg_catalog.*) c + d     ; (a * b) * (c + d)
        - a ^ b ^ - c                          ; ((- a) ^ b) ^ (- c)
        - 1::text                              ; - (1::text)
        - (- 1)                                ; 1
        a + b AT TIME ZONE c COLLATE d         ; a + (b AT TIME ZONE (c COLLATE d))
        a[1][2:]::int[]                        ; CAST((a[1])[2:] AS integer ARRAY)
        a NOTNULL                              ; a IS NOT NULL
        a != b                                 ; a <> b
        trim(LEADING a FROM b)                 ; ltrim(b, a)
        trim(FROM a, b)                        ; btrim(a, b)
        substring(a FOR 2 FROM 3)              ; "substring"(a, 3, 2)
        substring(a FOR 2)                     ; "substring"(a, 1, 2)
        position(a || b IN c)                  ; "position"(c, a || b)
        extract(YEAR FROM a)                   ; "extract"('year', a)
        (a, b) OVERLAPS ROW(c, d)              ; "overlaps"(a, b, c, d)
        double precision '1'                   ; '1'::float8
        numeric(3, 1) '1'                      ; '1'::decimal(3, 1)
        timestamp(6) with time zone 'now'      ; 'now'::timestamptz(6)
        interval '1' day to second             ; '1'::interval day to second
        E'\\x41\\101\\u0041\\'\\q'             ; 'AAA''q'
        U&'!0041!+01D11E!!' UESCAPE '!'        ; 'A𝄞!'
        U&'\\D834\\DD1E'                       ; '𝄞'
        a IN (((SELECT 1)))                    ; a IN (SELECT 1)
        a IN ((SELECT 1) UNION SELECT 2)       ; a IN (SELECT 1 UNION SELECT 2)
        (((SELECT 1)) LIMIT 1) + 2             ; (SELECT 1 FETCH FIRST ROW ONLY) + 2
        1 and, 2 left, a LIKE b escape, 4 year ; 1 AS and, 2 AS left, a LIKE b AS escape, 4 AS year
        t.select, values, between, exists      ; "t"."select", "values", "between", "exists"
        """)
    void anExpressionIsReadAsPostgresReadsIt(String written, String plainly) {
        assertThat(tree("SELECT " + written)).isEqualTo(tree("SELECT " + plainly));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
        TABLE a UNION TABLE b INTERSECT TABLE c EXCEPT TABLE d; (TABLE a UNION (TABLE b INTERSECT TABLE c)) EXCEPT TABLE d
        TABLE a UNION TABLE b OFFSET 1 ROW LIMIT 2; (TABLE a UNION DISTINCT TABLE b) LIMIT 2 OFFSET 1
        TABLE ONLY a LIMIT ALL; SELECT ALL * FROM a
        SELECT 1 FROM a JOIN b LEFT JOIN c ON p ON q; SELECT 1 FROM a INNER JOIN (b LEFT OUTER JOIN c ON p) ON q
        SELECT 1 FROM a, b CROSS JOIN c JOIN d ON p; SELECT 1 FROM a, ((b CROSS JOIN c) JOIN d ON p)
        SELECT 1 FROM (((TABLE a) UNION TABLE b)) u; SELECT 1 FROM (TABLE a UNION TABLE b) AS u
        SELECT 1 FROM (((TABLE a) u JOIN b ON p)); SELECT 1 FROM (TABLE a) u JOIN b ON p
        WITH recursive AS MATERIALIZED (TABLE a) TABLE b; WITH "recursive" AS (TABLE a) TABLE b
        """)
    void soIsAQuery(String written, String plainly) {
        assertThat(tree(written)).isEqualTo(tree(plainly));
    }

    @Test
    void treesThatGroupOtherwiseAreNotEqual() {
        assertThat(tree("SELECT a - b - c")).isNotEqualTo(tree("SELECT a - (b - c)"));
    }

    @Test
    void aStringGoesOnAfterALineBreak() {
        assertThat(tree("SELECT 'a' \n 'b'")).isEqualTo(tree("SELECT 'ab'"));
    }

    @Test
    void aNodeKnowsItsTextAndItsOperator() {
        String query = "SELECT ((a + b)) * (c) AS d";
        Span span = ((Select) tree(query)).items().getFirst().value().span();
        assertThat(query.substring(span.start(), span.end())).isEqualTo("((a + b)) * (c)");
        assertThat(query.charAt(span.caret())).isEqualTo('*');
    }

    /** The mark stands where the error is. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a, »FROM t",
                "SELECT a FROM t WHERE a AND»",
                "SELECT a < b »< c",
                "SELECT a LIKE b »LIKE c",
                "SELECT a IS DISTINCT FROM b »IS NULL",
                "SELECT a, »check FROM t",
                "SELECT a FROM t AS »order",
                "SELECT 1 FROM a JOIN b »WHERE p",
                "SELECT 1 FROM a CROSS JOIN b »ON p",
                "SELECT 1 FROM (t»)",
                "SELECT abs(»SELECT 1)",
                "VALUES »1",
                "SELECT CASE a »END",
                "SELECT 1 LIMIT 1 »LIMIT 2",
                "SELECT 1 ORDER BY 1 »UNION SELECT 2",
                "SELECT 'a' »'b'",
                "SELECT 1, »'open",
                "SELECT 1 AS »\"\"",
                "SELECT »U&'\\D834'",
                "SELECT sum(a) OVER (ROWS 1»)",
                "SELECT 1 »/* open"
            })
    void aSyntaxErrorSaysWhereItIs(String marked) {
        assertThatThrownBy(() -> tree(marked.replace("»", ""))).isInstanceOfSatisfying(SqlException.class, error -> {
            assertThat(error.state()).isEqualTo(SqlState.SYNTAX_ERROR);
            assertThat(error.position()).isEqualTo(marked.indexOf('»') + 1);
        });
    }

    static QueryNode tree(String query) {
        return ((Statement.Query) Statements.parse(query)).tree();
    }
}
