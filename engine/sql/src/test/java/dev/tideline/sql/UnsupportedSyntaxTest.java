package dev.tideline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.operators.expression.Evaluator;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the parser reads and the binder cannot bind. None of it may be ignored. */
class UnsupportedSyntaxTest {
    private static final Table TABLE = new Table(1, "t", List.of(new Column("a", Type.INTEGER, true)), List.of(), 1);

    /** The mark stands where the error is. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
        SELECT a::text::»interval day FROM t; interval day
        SELECT 'a' »NOT LIKE ALL (SELECT 'b'); NOT LIKE ALL
        SELECT '{}' »@@@ 'a'; @@@
        SELECT 1 »OPERATOR(mine.+) 2; mine.+
        SELECT »json_value('{}', '$'); json_value
        SELECT »user; user
        SELECT round(»digits => 1); digits
        SELECT concat(»VARIADIC '{a}'); VARIADIC
        SELECT »ROW() = ROW(); row
        SELECT »sum(a ORDER BY a) FROM t; ORDER BY inside a call of sum
        SELECT »lag(a ORDER BY a) OVER () FROM t; ORDER BY inside a call of lag
        SELECT »abs(a) FILTER (WHERE a > 0) FROM t; abs
        SELECT »last_value(a) OVER w FROM t WINDOW w AS (ROWS 1 PRECEDING EXCLUDE CURRENT ROW); EXCLUDE
        SELECT rank() OVER (ORDER BY a »USING >) FROM t; USING
        SELECT string_agg('a', ',' ORDER BY a »USING >) FROM t; USING
        SELECT a FROM t LIMIT (»SELECT 1); subquery
        SELECT (SELECT 1 LIMIT »a) FROM t; LIMIT
        SELECT a FROM t »FOR KEY SHARE; FOR KEY SHARE
        SELECT a FROM t GROUP BY DISTINCT »a; GROUP BY DISTINCT
        SELECT a FROM t »JOIN t u USING (a) AS j; alias for USING
        SELECT * FROM »generate_series(DISTINCT 1, 2); The function generate_series in FROM
        SELECT * FROM »ts_stat('a'); ts_stat
        WITH RECURSIVE r AS (TABLE t UNION ALL TABLE r) »SEARCH BREADTH FIRST BY a SET o TABLE r; SEARCH
        WITH RECURSIVE »r AS (TABLE t UNION TABLE r) CYCLE a SET m USING p TABLE r; CYCLE
        """)
    void itIsRefusedByNameAndPlace(String marked, String name) {
        Statement.Query query = (Statement.Query) Statements.parse(marked.replace("»", ""));
        Planner.Context context = new Planner.Context(_ -> Optional.of(TABLE), List.of(), Instant.EPOCH);
        assertThatThrownBy(() -> new Planner(Evaluator::fold).plan(query, context))
                .isInstanceOfSatisfying(SqlException.class, error -> {
                    assertThat(error.state()).isEqualTo(SqlState.NOT_SUPPORTED);
                    assertThat(error.getMessage()).contains(name);
                    assertThat(error.position()).isEqualTo(marked.indexOf('»') + 1);
                });
    }
}
