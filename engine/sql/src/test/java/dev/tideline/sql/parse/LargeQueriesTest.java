package dev.tideline.sql.parse;

import static dev.tideline.sql.parse.QueryGrammarTest.tree;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.QueryNode.Select;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deep, long and ambiguous statements. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeQueriesTest {
    /**
     * The parser checks for a cancel once in so many looks at a token, so the checks count its work. In each form, the
     * parts between the marks are repeated.
     */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT #(#SELECT 1#) + 1#",
                "SELECT #(#SELECT 1#) UNION SELECT 1#",
                "SELECT 1 FROM #(#(SELECT 1) a# CROSS JOIN b)#",
                "SELECT #a IN ((#SELECT 1#))#",
                "SELECT #f(1, #1#)#",
                "SELECT f(#1, #1) + a#.a#",
                "SELECT #CASE #a# WHEN 1 THEN 2 WHEN 3 THEN 4 END#",
                "SELECT 1 FROM a# JOIN b# # ON p#"
            })
    void theWorkIsLinearInTheText(String form) {
        assertThat(work(form, 200, 100)).isBetween(1, 2 * work(form, 10, 2000));
    }

    private static int work(String form, int size, int copies) {
        Tokens tokens =
                new Tokens(String.join(" UNION ", Collections.nCopies(copies, "(" + repeated(form, size) + ")")));
        AtomicInteger checks = new AtomicInteger();
        Cancellation.run(checks::incrementAndGet, () -> QueryGrammar.query(tokens));
        assertThat(tokens.atEnd()).isTrue();
        return checks.get();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT #NOT #a##",
                "SELECT #- #a##",
                "SELECT ARRAY#[#1#]#",
                "SELECT a#[1]###",
                "SELECT #a[#1#]#",
                "SELECT a# OR a###",
                "SELECT a#::int###",
                "SELECT a# IS NULL###",
                "SELECT #CASE WHEN ###",
                "SELECT 1# INTERSECT SELECT 1###",
                "SELECT 1 FROM a# JOIN b###",
                "SELECT 1 FROM a# CROSS JOIN b###",
                "TABLE a# FOR UPDATE###"
            })
    void whatNoStackCouldHoldIsRefused(String form) {
        assertThatThrownBy(() -> tree(repeated(form, 30_000)))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.RESOURCE_LIMIT));
    }

    @Test
    void conditionsSideBySideAreOneNode() {
        Select select = (Select) tree("SELECT a" + " OR a::text LIKE 'b'".repeat(14_999));
        assertThat(select.items().getFirst().value().children()).hasSize(15_000);
    }

    private static String repeated(String form, int times) {
        String[] parts = form.split("#", -1);
        return parts[0] + parts[1].repeat(times) + parts[2] + parts[3].repeat(times);
    }
}
