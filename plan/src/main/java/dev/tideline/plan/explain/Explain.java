package dev.tideline.plan.explain;

import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.EdgeType;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.check.Checker;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Shows a certified plan: what each step does, whether it waits, and why. */
public final class Explain {
    /** Reasons line up, but not behind a step so long that they would leave the screen. */
    private static final int WIDEST_ALIGNED_STEP = 60;

    private record Line(String step, String verdict) {}

    private Explain() {}

    public static List<String> text(Certificate certificate) {
        List<Line> lines = new ArrayList<>();
        addLines(certificate, "", lines);
        int width = lines.stream()
                .mapToInt(line -> line.step().length())
                .filter(length -> length <= WIDEST_ALIGNED_STEP)
                .max()
                .orElse(0);
        List<String> text = new ArrayList<>();
        for (Line line : lines) {
            text.add(line.step() + " ".repeat(Math.max(0, width - line.step().length()) + 2) + line.verdict());
        }
        text.add("Waits: " + certificate.waits().label() + ". Barriers: " + certificate.barriers() + ".");
        return text;
    }

    private static void addLines(Certificate step, String indent, List<Line> lines) {
        boolean sharesBarrier = step.delay() == Wait.STREAMS && !(step.release() instanceof Release.AtOnce);
        lines.add(new Line(
                indent + StepText.of(step.plan()),
                (sharesBarrier ? "waits" : step.delay().label()) + ": " + step.reason()));
        step.inputs().forEach(input -> addLines(input, indent + "  ", lines));
    }

    public static String json(Certificate certificate) {
        return "{\"waits\": %s, \"barriers\": %d, \"plan\": %s}"
                .formatted(quote(certificate.waits().label()), certificate.barriers(), step(certificate));
    }

    private static String step(Certificate step) {
        EdgeType type = step.type();
        return "{\"step\": " + quote(StepText.of(step.plan()))
                + ", \"rule\": " + quote(word(Checker.step(step.plan())) + " " + word(Checker.timing(step.release())))
                + ", \"waits\": " + quote(step.waits().label())
                + ", \"reason\": " + quote(step.reason())
                + ", \"shape\": " + quote(word(type.shape()))
                + ", \"motions\": "
                + type.motions().stream().map(motion -> quote(word(motion))).toList()
                + ", \"needs\": " + quote(type.exactlyOnce() ? "exactly once" : "at least once")
                + ", \"inputs\": " + step.inputs().stream().map(Explain::step).toList()
                + "}";
    }

    private static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    private static String quote(String text) {
        StringBuilder quoted = new StringBuilder("\"");
        for (char character : text.toCharArray()) {
            if (character == '"' || character == '\\') {
                quoted.append('\\').append(character);
            } else {
                quoted.append(character < ' ' ? "\\u%04x".formatted((int) character) : character);
            }
        }
        return quoted.append('"').toString();
    }
}
