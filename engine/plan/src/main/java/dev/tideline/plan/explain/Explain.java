package dev.tideline.plan.explain;

import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.EdgeType;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.check.Checker;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;

/** Shows a certified plan: what each step does, whether it waits, and why; and then the stages that run it. */
public final class Explain {
    /** Reasons line up, but not behind a step so long that they would leave the screen. */
    private static final int WIDEST_ALIGNED_STEP = 60;

    private record Line(String indent, String step, String verdict, Optional<Figures> figures) {}

    private final Certificate certificate;
    private final Optional<PhysicalPlan> physical;
    private final Optional<PhysicalPlan> inRounds;
    private final List<String> hints;
    private final Function<Plan, Optional<Figures>> figures;

    /** @param figures what each step did, if the query has run */
    public Explain(
            Certificate certificate,
            Optional<PhysicalPlan> physical,
            List<String> hints,
            Function<Plan, Optional<Figures>> figures) {
        this(certificate, physical, Optional.empty(), hints, figures);
    }

    /**
     * For a query that has not run.
     *
     * @param inRounds the plan that it moves to if a recursion outgrows the gateway
     */
    public Explain(
            Certificate certificate, PhysicalPlan physical, Optional<PhysicalPlan> inRounds, List<String> hints) {
        this(certificate, Optional.of(physical), inRounds, hints, _ -> Optional.empty());
    }

    private Explain(
            Certificate certificate,
            Optional<PhysicalPlan> physical,
            Optional<PhysicalPlan> inRounds,
            List<String> hints,
            Function<Plan, Optional<Figures>> figures) {
        this.certificate = certificate;
        this.physical = physical;
        this.inRounds = inRounds;
        this.hints = hints;
        this.figures = figures;
    }

    public static List<String> text(Certificate certificate) {
        return new Explain(certificate, Optional.empty(), List.of(), _ -> Optional.empty()).text();
    }

    public static List<String> stages(PhysicalPlan plan) {
        return StageText.lines(plan);
    }

    public List<String> text() {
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
            line.figures().ifPresent(actual -> text.add(line.indent() + "  = " + actual.text()));
        }
        physical.ifPresent(plan -> text.addAll(stages(plan)));
        inRounds.ifPresent(plan -> {
            text.add("If the recursion outgrows the gateway, it starts over in rounds, and sends no row twice:");
            stages(plan).forEach(line -> text.add("  " + line));
        });
        text.add("Waits: " + waits().label() + ". Barriers: " + barriers() + ".");
        overruling().ifPresent(reason -> text.add("The checker overruled the planner: " + reason + "."));
        hints.forEach(hint -> text.add("Hint: " + hint));
        return text;
    }

    private Wait waits() {
        return physical.map(plan -> plan.waits(certificate)).orElse(certificate.waits());
    }

    private Optional<String> overruling() {
        return physical.flatMap(PhysicalPlan::overruling).map(PhysicalPlan.Overruling::reason);
    }

    /** The placement adds one where it cannot honour a seal. */
    private int barriers() {
        return Math.max(certificate.barriers(), waits() == Wait.BARRIER ? 1 : 0);
    }

    private void addLines(Certificate step, String indent, List<Line> lines) {
        lines.add(new Line(
                indent,
                indent + StepText.of(step.plan()),
                verdict(step) + ": " + step.reason(),
                figures.apply(step.plan())));
        step.inputs().forEach(input -> addLines(input, indent + "  ", lines));
    }

    private static String verdict(Certificate step) {
        boolean sharesBarrier = step.delay() == Wait.STREAMS && !(step.release() instanceof Release.AtOnce);
        return sharesBarrier ? "waits" : step.delay().label();
    }

    /** @param actual a JSON object about the whole run */
    public String json(Optional<String> actual) {
        return "{\"waits\": " + quote(waits().label())
                + ", \"barriers\": " + barriers()
                + overruling()
                        .map(reason -> ", \"overruled\": " + quote(reason))
                        .orElse("")
                + ", \"hints\": " + hints.stream().map(Explain::quote).toList()
                + actual.map(run -> ", \"actual\": " + run).orElse("")
                + physical.map(plan -> ", \"stages\": " + stagesAsJson(plan)).orElse("")
                + inRounds.map(plan -> ", \"stages_in_rounds\": " + stagesAsJson(plan))
                        .orElse("")
                + ", \"plan\": " + step(certificate) + "}";
    }

    private static List<String> stagesAsJson(PhysicalPlan plan) {
        return StageText.of(plan).stream().map(Explain::stage).toList();
    }

    private static String stage(StageText.Stage stage) {
        List<String> steps = stage.steps().stream()
                .map(line -> "{\"depth\": %s, \"step\": %s, \"estimated_rows\": %s}"
                        .formatted(line.depth(), quote(line.step()), line.rows()))
                .toList();
        return "{\"stage\": %s, \"runs\": %s, \"sends\": %s, \"read_by\": %s, \"steps\": %s}"
                .formatted(
                        stage.number(),
                        quote(stage.runs()),
                        quote(stage.sends()),
                        stage.readBy() == 0 ? "null" : stage.readBy(),
                        steps);
    }

    private String step(Certificate step) {
        EdgeType type = step.type();
        return "{\"step\": " + quote(StepText.of(step.plan()))
                + ", \"rule\": " + quote(word(Checker.step(step.plan())) + " " + word(Checker.timing(step.release())))
                + ", \"waits\": " + quote(step.waits().label())
                + ", \"verdict\": " + quote(verdict(step))
                + ", \"reason\": " + quote(step.reason())
                + ", \"shape\": " + quote(word(type.shape()))
                + ", \"motions\": "
                + type.motions().stream().map(motion -> quote(word(motion))).toList()
                + ", \"needs\": " + quote(type.exactlyOnce() ? "exactly once" : "at least once")
                + figures.apply(step.plan())
                        .map(actual -> estimateOf(step.plan()) + ", \"actual\": " + actual.json())
                        .orElse("")
                + ", \"inputs\": " + step.inputs().stream().map(this::step).toList()
                + "}";
    }

    private String estimateOf(Plan step) {
        return physical.stream()
                .flatMap(plan -> plan.root().subtree().stream())
                .map(PhysicalNode::origin)
                .filter(origin -> origin.step().orElse(null) == step)
                .map(origin -> ", \"estimated_rows\": " + Math.round(origin.rows()))
                .findFirst()
                .orElse("");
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
