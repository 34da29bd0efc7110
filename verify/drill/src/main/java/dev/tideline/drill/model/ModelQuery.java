package dev.tideline.drill.model;

import java.util.List;
import java.util.stream.Collectors;

/**
 * A question about the writes numbered {@code from} to {@code to}, and perhaps the base writes. Closing that window
 * leaves few writes whose presence is in doubt, so the checker can try every snapshot that the query may have read.
 */
public record ModelQuery(Shape shape, List<String> tables, int from, int to, boolean withBase, int parameter) {
    public static ModelQuery census(List<String> tables, int from) {
        return new ModelQuery(Shape.CENSUS, tables, from, Integer.MAX_VALUE, false, 0);
    }

    public static ModelQuery of(Shape shape, int from, int to, boolean withBase, int parameter) {
        return new ModelQuery(shape, shape.tables(), from, to, withBase, parameter);
    }

    public boolean covers(Load load) {
        return (load.id() >= from && load.id() <= to || withBase && load.id() < Load.BASE.size())
                && tables.contains(load.table());
    }

    public String sql() {
        String text = shape == Shape.CENSUS
                ? tables.stream()
                        .map(table -> shape.template().replace("$table", source(table)))
                        .collect(Collectors.joining(" UNION ALL "))
                : shape.template();
        for (String table : tables) {
            text = text.replace("$" + table, source(table));
        }
        return text.replace("$cargo", source("cargo"))
                .replace("$totals", source("totals"))
                .replace("$p", Integer.toString(parameter));
    }

    private String source(String table) {
        return "(SELECT * FROM %s WHERE w BETWEEN %d AND %d%s)"
                .formatted(table, from, to, withBase ? " OR w < " + Load.BASE.size() : "");
    }
}
