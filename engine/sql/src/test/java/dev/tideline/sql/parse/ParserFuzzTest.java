package dev.tideline.sql.parse;

import static dev.tideline.sql.parse.QueryGrammarTest.tree;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.NamedArgument;
import dev.tideline.sql.tree.ExpressionNode.Star;
import dev.tideline.sql.tree.ExpressionNode.VariadicArgument;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.SyntaxNode;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Random and damaged queries, for the parser and the binder. {@code -Dfuzz.count} and {@code -Dfuzz.firstSeed} choose others. */
class ParserFuzzTest {
    private static final int COUNT = Integer.getInteger("fuzz.count", 10_000);
    private static final long FIRST_SEED = Long.getLong("fuzz.firstSeed", 0);
    private static final List<String> SCRAPS = List.of(
            "'", "\"", "$", "$a$", "/*", "--", "\\", "E'\\", "U&'\\", "1e", ".", ":", ";", "\n", "𝄞", "1e9999999999");
    private static final Table TABLE = new Table(
            1,
            "t",
            List.of(
                    new Column("a", Type.INTEGER, true),
                    new Column("b", Type.BIGINT, false),
                    new Column("s", Type.TEXT, true)),
            List.of(),
            1);
    private static final Planner.Context CONTEXT =
            new Planner.Context(_ -> Optional.of(TABLE), List.of(), Instant.EPOCH);

    private int bound;

    @Test
    void aValidQueryParsesAndEachNodeIsWhatItsSpanSays() {
        forEach(RandomSyntax::query, query -> {
            checkSpans(tree(query), query);
            bindOrRefuse(query);
        });
        assertThat(bound).isGreaterThanOrEqualTo(COUNT / 10);
    }

    @Test
    void aDamagedQueryIsBoundOrRefused() {
        forEach(ParserFuzzTest::damaged, query -> {
            for (Function<String, Statement> parser :
                    List.<Function<String, Statement>>of(Statements::parse, Statements::parseOldView)) {
                try {
                    assertThat(parser.apply(query)).isNotNull();
                } catch (SqlException error) {
                    assertThat(error.position()).as(error.getMessage()).isBetween(1, query.length() + 1);
                }
            }
            bindOrRefuse(query);
        });
    }

    private static List<String> damaged(Random random) {
        List<String> words = RandomSyntax.query(random);
        List<String> others = RandomSyntax.query(random);
        for (int left = 1 + random.nextInt(2); left > 0 && words.size() > 1; left--) {
            int at = 1 + random.nextInt(words.size() - 1);
            String other = others.get(random.nextInt(others.size()));
            switch (random.nextInt(5)) {
                case 0 ->
                    words.subList(at, Math.min(words.size(), at + 1 + random.nextInt(4)))
                            .clear();
                case 1 -> words.subList(at, words.size()).clear();
                case 2 -> words.set(at, other);
                case 3 -> words.add(at, other);
                default -> words.add(at, SCRAPS.get(random.nextInt(SCRAPS.size())));
            }
        }
        return words;
    }

    private static void checkSpans(SyntaxNode node, String query) {
        Span span = node.span();
        String text = query.substring(span.start(), span.end());
        assertThat(span.caret()).isBetween(span.start(), span.end() - 1);
        // Alone, a parameter would be another occurrence. The others cannot stand alone.
        boolean standsAlone = !text.contains("$1")
                && !text.startsWith("[")
                && !(node instanceof Star || node instanceof NamedArgument || node instanceof VariadicArgument);
        if (standsAlone && node instanceof QueryNode) {
            assertThat(tree(text)).isEqualTo(node);
        } else if (standsAlone && node instanceof ExpressionNode) {
            assertThat(((Select) tree("SELECT (" + text + ")"))
                            .items()
                            .getFirst()
                            .value())
                    .isEqualTo(node);
        }
        for (SyntaxNode child : node.children()) {
            assertThat(child.span().start()).isGreaterThanOrEqualTo(span.start());
            assertThat(child.span().end()).isLessThanOrEqualTo(span.end());
            checkSpans(child, query);
        }
    }

    private void bindOrRefuse(String text) {
        try {
            if (Statements.parse(text) instanceof Statement.Query query) {
                assertThat(new Planner(Evaluator::fold).describe(query, CONTEXT).columns())
                        .isNotEmpty();
                bound++;
            }
        } catch (SqlException error) {
            assertThat(error.state().code()).as(error.getMessage()).matches("(0A|22|42)...");
        }
    }

    private static void forEach(Function<Random, List<String>> words, Consumer<String> check) {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + COUNT; seed++) {
            // Neighbouring seeds would begin alike.
            String query = String.join(" ", words.apply(new Random(new Random(seed).nextLong())));
            try {
                check.accept(query);
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("Seed " + seed + ": " + query + "\n" + failure, failure);
            }
        }
    }
}
