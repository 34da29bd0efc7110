package dev.tideline.bench.workload;

import static dev.tideline.bench.workload.Draws.numbered;
import static dev.tideline.bench.workload.Draws.round;
import static dev.tideline.bench.workload.Generator.doubles;
import static dev.tideline.bench.workload.Generator.longs;
import static dev.tideline.bench.workload.Generator.oneOf;
import static dev.tideline.bench.workload.Generator.texts;

import java.time.LocalDate;
import java.util.List;

/** A web shop's data: an order has four lines, a shopper five orders, and a few products and pages are far the most popular. */
public final class Shop {
    private static final int PRODUCTS = 200_000;
    private static final int PAGES = 2_000_000;
    private static final long FIRST_DAY = LocalDate.of(2026, 1, 1).toEpochDay();

    private final long rows;
    private final Draws draws;

    private Shop(long rows, long seed) {
        this.rows = rows;
        this.draws = new Draws(seed);
    }

    /** With this many order lines, and as many page views. */
    public static Workload workload(long rows, long seed) {
        Shop shop = new Shop(rows, seed);
        return Workload.read(
                "shop",
                rows,
                List.of(shop.orderLines(), shop.orders(), shop.visits(), shop.shoppers(), shop.products()));
    }

    private GeneratedTable orderLines() {
        return new GeneratedTable(
                "order_lines",
                rows,
                List.of(
                        texts(i -> "order-" + i / 4),
                        texts(i -> sku(draws.zipf(i, 1, PRODUCTS))),
                        longs(i -> 1 + draws.zipf(i, 2, 20)),
                        longs(i -> Math.round(100 * Math.pow(800, draws.uniform(i, 3)))),
                        doubles(i -> round(0.6 * draws.uniform(i, 4), 1000))
                                .nullWhere(i -> draws.uniform(i, 5) < 0.3)));
    }

    private GeneratedTable orders() {
        return new GeneratedTable(
                "orders",
                rows / 4,
                List.of(
                        texts(i -> "order-" + i),
                        texts(i -> email(draws.below(i, 10, rows / 20))),
                        longs(i -> FIRST_DAY + i * 360 / rows),
                        oneOf(List.of("web", "app", "phone", "shop", "partner"), i -> draws.zipf(i, 11, 5))));
    }

    private GeneratedTable visits() {
        return new GeneratedTable(
                "visits",
                rows,
                List.of(
                        texts(i -> Long.toHexString(draws.below(i / 10, 20, 0x1p52))),
                        texts(i -> email(draws.below(i / 10, 21, rows / 20)))
                                .nullWhere(i -> draws.uniform(i / 10, 22) < 0.4),
                        texts(i -> page(draws.zipf(i, 23, PAGES))),
                        oneOf(numbered("country-", 150), i -> draws.zipf(i / 10, 24, 150)),
                        longs(i -> (long) (20 * draws.pareto(i, 25, 0.7)))));
    }

    private GeneratedTable shoppers() {
        return new GeneratedTable(
                "shoppers",
                rows / 20,
                List.of(
                        texts(Shop::email),
                        texts(i -> "city-" + draws.zipf(i, 30, 20_000)),
                        longs(i -> 18 + draws.below(i, 31, 70))));
    }

    private GeneratedTable products() {
        return new GeneratedTable("products", PRODUCTS, List.of(texts(Shop::sku), oneOf(numbered("category-", 300), i ->
                (int) draws.below(i, 40, 300))));
    }

    private static String sku(long product) {
        return "SKU-" + Long.toString(product * 7919, 36);
    }

    private static String email(long shopper) {
        return "shopper." + shopper + "@mail-" + shopper % 40 + ".example";
    }

    private static String page(int rank) {
        return "/catalogue/section-" + rank / 1000 + "/" + rank % 1000;
    }
}
