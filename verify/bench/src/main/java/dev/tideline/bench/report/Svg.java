package dev.tideline.bench.report;

import java.util.DoubleSummaryStatistics;
import java.util.List;

/** A picture with a title, a legend, and milliseconds on a logarithmic scale from left to right. */
public final class Svg {
    static final int LEFT = 190;
    static final int RIGHT = 790;
    static final int TOP = 84;

    /** Okabe and Ito's, which the colour-blind can tell apart. */
    private static final List<String> COLOURS =
            List.of("#0072B2", "#D55E00", "#009E73", "#CC79A7", "#E69F00", "#56B4E9", "#000000");

    private final StringBuilder body = new StringBuilder();
    private final int bottom;
    private final double firstDecade;
    private final double lastDecade;

    Svg(String title, List<String> legend, DoubleSummaryStatistics millis, int height) {
        bottom = TOP + height;
        firstDecade = Math.floor(Math.log10(millis.getMin()));
        lastDecade = Math.floor(Math.log10(millis.getMax())) + 1;
        add("<text x='16' y='24' font-size='15' font-weight='bold'>%s</text>", title);
        for (int series = 0; series < legend.size(); series++) {
            int x = 22 + series % 3 * 265;
            int y = 42 + series / 3 * 15;
            dot(x, y, series);
            label(x + 10, y, "start", legend.get(series));
        }
        for (double decade = firstDecade; decade <= lastDecade; decade++) {
            for (int step : decade < lastDecade ? List.of(1, 2, 5) : List.of(1)) {
                double tick = step * Math.pow(10, decade);
                add("<path d='M%.1f %dV%d' stroke='%s'/>", x(tick), TOP, bottom, step == 1 ? "#ccc" : "#eee");
                label(x(tick), bottom + 12, "middle", (tick < 1 ? "%.1f" : "%,.0f").formatted(tick));
            }
        }
        label((LEFT + RIGHT) / 2.0, bottom + 30, "middle", "milliseconds");
    }

    double x(double millis) {
        return LEFT + (RIGHT - LEFT) * (Math.log10(millis) - firstDecade) / (lastDecade - firstDecade);
    }

    void row(double y, String name) {
        add("<path d='M%d %.1fH%d' stroke='#eee'/>", LEFT, y, RIGHT);
        label(LEFT - 10, y, "end", name);
    }

    void dot(double x, double y, int series) {
        add("<circle cx='%.1f' cy='%.1f' r='4' fill='%s'/>", x, y, COLOURS.get(series % COLOURS.size()));
    }

    void curve(String path, int series) {
        add("<path d='%s' fill='none' stroke-width='2' stroke='%s'/>", path, COLOURS.get(series % COLOURS.size()));
    }

    private void label(double x, double y, String anchor, String text) {
        add("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y + 4, anchor, text);
    }

    private void add(String element, Object... values) {
        body.append(element.formatted(values)).append('\n');
    }

    @Override
    public String toString() {
        return """
                <svg xmlns='http://www.w3.org/2000/svg' width='820' height='%d' font-family='sans-serif' font-size='12'>
                <rect width='100%%' height='100%%' fill='white'/>
                %s</svg>
                """.formatted(bottom + 44, body);
    }
}
