package dev.tideline.bench.workload.tpcds;

import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import io.trino.tpcds.Session;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** TPC-DS's tables, and its 99 templates with fresh parameters. This is not an audited TPC result. */
public final class Tpcds {
    private static final int TEMPLATES = 99;
    private static final double STORE_SALES_AT_SCALE_ONE = 2_880_000;
    private static final Pattern DEFINITION = Pattern.compile("(?i)\\bdefine\\s+(\\w+)\\s*=([^;]*);");

    private Tpcds() {}

    /** With about this many store sales: 2,880,000 are scale factor one. */
    public static Workload workload(long rows) {
        Session session = Session.getDefaultSession().withScale(rows / STORE_SALES_AT_SCALE_ONE);
        return new Workload(
                rows,
                TpcdsTables.ALL.stream().map(TpcdsTables::definition).collect(Collectors.joining("\n")),
                TpcdsTables.ALL.stream()
                        .map(table -> TpcdsTables.generated(table, session))
                        .toList(),
                IntStream.rangeClosed(1, TEMPLATES)
                        .mapToObj(number -> queries(number, session))
                        .flatMap(List::stream)
                        .toList());
    }

    /** Every third template is held out: nobody tunes for it, so it shows whether gains are general. */
    private static List<Template> queries(int number, Session session) {
        String file = resource("/query_templates/query" + number + ".tpl").replaceAll("--.*", "");
        List<Substitutions.Definition> definitions = DEFINITION
                .matcher(file)
                .results()
                .map(match -> new Substitutions.Definition(match.group(1), match.group(2)))
                .toList();
        Template.Filler filler = (text, random, _) ->
                Dialect.translate(new Substitutions(definitions, session.getScaling(), random).fill(text));
        String[] statements = DEFINITION.matcher(file).replaceAll("").strip().split(";");
        List<Template> queries = new ArrayList<>();
        for (String statement : statements) {
            String part = statements.length == 1 ? "" : Character.toString('a' + queries.size());
            queries.add(new Template(
                    "q%02d%s".formatted(number, part),
                    1,
                    "barrier",
                    number % 3 == 0 ? "held_out" : "studied",
                    Template.ROW_BY_ROW + statement.strip(),
                    filler));
        }
        return queries;
    }

    static String resource(String path) {
        try (InputStream in = Tpcds.class.getResourceAsStream(path)) {
            return new String(in.readAllBytes(), StandardCharsets.ISO_8859_1);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
