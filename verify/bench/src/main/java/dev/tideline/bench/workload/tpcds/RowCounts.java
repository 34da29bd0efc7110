package dev.tideline.bench.workload.tpcds;

import static io.trino.tpcds.random.RandomValueGenerator.generateUniformRandomInt;

import io.trino.tpcds.Scaling;
import io.trino.tpcds.Table;
import io.trino.tpcds.generator.CatalogSalesGeneratorColumn;
import io.trino.tpcds.generator.GeneratorColumn;
import io.trino.tpcds.generator.StoreSalesGeneratorColumn;
import io.trino.tpcds.generator.WebSalesGeneratorColumn;
import io.trino.tpcds.random.RandomNumberStream;
import io.trino.tpcds.random.RandomNumberStreamImpl;

/**
 * How many rows a table will have. The generator knows only the number of orders, and making their lines takes minutes,
 * so we replay just the two streams of random numbers that decide how many lines there are, and which are returned.
 */
final class RowCounts {
    private static final int RETURNED_PERCENT = 10;

    private record Channel(int fewestLines, int mostLines, GeneratorColumn lines, GeneratorColumn returned) {}

    private RowCounts() {}

    static long of(Table table, Scaling scaling) {
        return switch (table) {
            case STORE_SALES, STORE_RETURNS ->
                count(
                        table,
                        scaling,
                        new Channel(
                                8,
                                16,
                                StoreSalesGeneratorColumn.SS_TICKET_NUMBER,
                                StoreSalesGeneratorColumn.SR_IS_RETURNED));
            case CATALOG_SALES, CATALOG_RETURNS ->
                count(
                        table,
                        scaling,
                        new Channel(
                                4,
                                14,
                                CatalogSalesGeneratorColumn.CS_ORDER_NUMBER,
                                CatalogSalesGeneratorColumn.CR_IS_RETURNED));
            case WEB_SALES, WEB_RETURNS ->
                count(
                        table,
                        scaling,
                        new Channel(
                                8,
                                16,
                                WebSalesGeneratorColumn.WS_ORDER_NUMBER,
                                WebSalesGeneratorColumn.WR_IS_RETURNED));
            default -> scaling.getRowCount(table);
        };
    }

    private static long count(Table table, Scaling scaling, Channel channel) {
        RandomNumberStream lines = stream(channel.lines());
        RandomNumberStream returned = stream(channel.returned());
        long sales = 0;
        long returns = 0;
        for (long order = scaling.getRowCount(table.isChild() ? table.getParent() : table); order > 0; order--) {
            for (int line = generateUniformRandomInt(channel.fewestLines(), channel.mostLines(), lines);
                    line > 0;
                    line--) {
                sales++;
                returns += generateUniformRandomInt(0, 99, returned) < RETURNED_PERCENT ? 1 : 0;
            }
            finishOrder(lines);
            finishOrder(returned);
        }
        return table.isChild() ? returns : sales;
    }

    private static RandomNumberStream stream(GeneratorColumn column) {
        return new RandomNumberStreamImpl(column.getGlobalColumnNumber(), column.getSeedsPerRow());
    }

    /** Every order uses up equally many numbers, so that a slice can start anywhere. */
    private static void finishOrder(RandomNumberStream stream) {
        while (stream.getSeedsUsed() < stream.getSeedsPerRow()) {
            stream.nextRandom();
        }
        stream.resetSeedsUsed();
    }
}
