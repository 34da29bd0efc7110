package dev.tideline.proofs.plan;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.Motion;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.EdgeType;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.check.Checker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random plans with random claims of when their rows may leave, many of them false. Each is made twice over: for the
 * {@link Checker} that nodes use, and for the one in Checker.v.
 */
final class RandomCertificates {
    static final int PLANS = 2000;

    record Claimed(Certificate java, String coq) {
        boolean isAccepted() {
            return Checker.objection(java, new Snapshot(1, Map.of())).isEmpty();
        }
    }

    private record Claim(Release java, String coq) {}

    private static final int PARTITION_KEY = 1;
    private static final Column NUMBER = new Column("n", Type.BIGINT, true);
    private static final Table TABLE = new Table(1, "t", Collections.nCopies(3, NUMBER), List.of(PARTITION_KEY), 2);

    private static final Claim AT_ONCE = new Claim(new Release.AtOnce(), "(Plain AtOnce)");
    private static final Claim AT_END = new Claim(new Release.AtEnd(), "(Plain AtEnd)");
    private static final Claim AFTER_RIGHT = new Claim(new Release.AfterRight(), "(Plain AfterRight)");
    private static final Claim MATCHES_FIRST = new Claim(new Release.MatchesFirst(), "(Plain MatchesFirst)");

    /** Neither checker looks inside a filter, a join's condition, a sort or a window, so for Coq they can be anything. */
    private static final String PREAMBLE = """
            From Tideline Require Import Checker.
            Section Claims.
            Variables (test : row -> bool) (on : row -> row -> bool) (merges : aggregate) (f : bag -> bag).
            Variable orderless : forall a b, Permutation a b -> Permutation (f a) (f b).
            Let subtract a b := Plus a (Minus b).
            Let coalesce := Other (fun a b => if a then a else b).
            Let windows := Windows (fun _ => f) (fun _ => orderless).
            Let pick columns := Projected (Plain AtOnce) (map Column columns).
            """;

    private final Random random = new Random(1);

    private RandomCertificates() {}

    static List<Claimed> all() {
        RandomCertificates maker = new RandomCertificates();
        return IntStream.range(0, PLANS)
                .mapToObj(index -> index % 2 == 0 ? maker.plan(3, false) : maker.grouped(2, false))
                .toList();
    }

    /** A Coq file that compiles only if both checkers give every plan the same verdict. */
    static String asCoq() {
        StringBuilder source = new StringBuilder(PREAMBLE);
        all().forEach(plan -> source.append(CoqText.agreement("accepts " + plan.coq(), plan.isAccepted())));
        return source.append("End Claims.\n").toString();
    }

    /** @param underSeal Coq's checker does not follow a seal through an inner grouping, a join or a union, so those there wait to the end */
    private Claimed plan(int depth, boolean underSeal) {
        return switch (depth == 0 ? 0 : random.nextInt(10)) {
            case 0, 1 -> scan();
            case 2 -> filter(plan(depth - 1, underSeal));
            case 3, 4 -> project(plan(depth - 1, underSeal), 1 + random.nextInt(3));
            case 5 -> distinct(plan(depth - 1, underSeal));
            case 6 -> sort(plan(depth - 1, underSeal));
            case 7 -> join(plan(depth - 1, underSeal), plan(depth - 1, underSeal), underSeal);
            case 8 -> setOperation(project(plan(depth - 1, underSeal), 2), project(scan(), 2), underSeal);
            default -> grouped(depth - 1, underSeal);
        };
    }

    private Claimed scan() {
        List<Integer> ordinals = new ArrayList<>(List.of(0, 1, 2));
        Collections.shuffle(ordinals, random);
        Claimed scan = step(new Plan.Scan(TABLE, ordinals), mostly(AT_ONCE), "Scanned", "[0; 1]");
        return new Claimed(scan.java(), "(pick %s %s)".formatted(CoqText.list(ordinals), scan.coq()));
    }

    private Claimed filter(Claimed input) {
        return step(
                new Plan.Filter(planOf(input), Expression.FALSE), mostly(AT_ONCE), "Stepped", "(Filter test)", input);
    }

    private Claimed project(Claimed input, int width) {
        List<RandomConditions.Twin> terms = Stream.generate(() -> new RandomConditions(random, width(input)).term(1))
                .limit(width)
                .toList();
        Plan plan = new Plan.Project(
                planOf(input),
                terms.stream().map(RandomConditions.Twin::java).toList(),
                Collections.nCopies(width, NUMBER));
        String coq = CoqText.list(terms.stream().map(RandomConditions.Twin::coq).toList());
        return step(plan, mostly(AT_ONCE), "Projected", coq, input);
    }

    private Claimed distinct(Claimed input) {
        List<Integer> keys = columns(input, 1 + random.nextInt(2));
        Claimed picked = new Claimed(input.java(), "(pick %s %s)".formatted(CoqText.list(keys), input.coq()));
        return step(new Plan.Aggregate(planOf(input), keys, List.of()), mostly(AT_ONCE), "Stepped", "Distinct", picked);
    }

    private Claimed sort(Claimed input) {
        Plan plan = new Plan.Sort(planOf(input), List.of(new SortKey(0, false, false)), Plan.Sort.ALL);
        return step(plan, mostly(AT_END), "Stepped", "(Sort f orderless)", input);
    }

    private Claimed join(Claimed left, Claimed right, boolean underSeal) {
        JoinKind kind = oneOf(JoinKind.values());
        String coq = switch (kind) {
            case INNER -> "(InnerJoin on)";
            case SEMI -> "(SemiJoin on)";
            case ANTI, NOT_IN -> "(AntiJoin on)";
            case LEFT -> "(LeftJoin on [])";
            case FULL -> "(FullJoin on [] [])";
        };
        Plan plan = new Plan.Join(kind, planOf(left), planOf(right), List.of(), Expression.FALSE);
        return step(plan, underSeal ? AT_END : anyClaim(), "Combined", coq, left, right);
    }

    private Claimed setOperation(Claimed left, Claimed right, boolean underSeal) {
        String coq = oneOf("Union", "Intersect", "Except");
        Plan plan = coq.equals("Union")
                ? new Plan.Union(
                        List.of(planOf(left), planOf(right)), planOf(left).columns())
                : new Plan.SetOperation(
                        coq.equals("Except") ? Plan.SetOperation.Kind.EXCEPT : Plan.SetOperation.Kind.INTERSECT,
                        planOf(left),
                        planOf(right));
        return step(plan, underSeal ? AT_END : anyClaim(), "Combined", coq, left, right);
    }

    private Claimed grouped(int depth, boolean underSeal) {
        Claim claim = underSeal ? AT_END : mostly(random.nextBoolean() ? AT_ONCE : AT_END);
        Claimed input = plan(random.nextInt(depth + 1), underSeal);
        List<Integer> keys = columns(input, 1 + random.nextInt(2));
        List<Motion> known = new ArrayList<>(Collections.nCopies(keys.size(), Motion.FIXED));
        List<AggregateCall> calls = new ArrayList<>();
        for (int count = 0; count < 2; count++) {
            BuiltIn function = oneOf(BuiltIn.COUNT, BuiltIn.MAX, BuiltIn.MIN, BuiltIn.BIT_OR);
            calls.add(new AggregateCall(function, columns(input, 1), NUMBER));
            known.add(
                    switch (function) {
                        case COUNT, MAX -> Motion.RISING;
                        case MIN -> Motion.FALLING;
                        default -> Motion.UNKNOWN;
                    });
        }
        List<Motion> claimed = known.stream()
                .map(motion -> random.nextInt(10) == 0 ? oneOf(Motion.values()) : motion)
                .toList();
        RandomConditions.Twin condition = new RandomConditions(random, known.size()).condition(2);
        int kind = random.nextInt(claim == AT_ONCE ? 20 : 3);
        Plan plan = switch (kind) {
            case 0 -> new Plan.Aggregate(planOf(input), keys, calls);
            case 1 -> window(input, keys);
            default -> new Plan.Having(planOf(input), keys, calls, condition.java());
        };
        String gives = kind == 0 ? "Values" : kind == 1 ? "windows" : "(KeysWhere %s)".formatted(condition.coq());
        EdgeType type = new EdgeType(EdgeType.Shape.KEYED, claimed, true);
        return new Claimed(
                new Certificate(plan, List.of(input.java()), claim.java(), Wait.STREAMS, type, ""),
                "(Grouped %s %s merges %s %s %s %s)"
                        .formatted(
                                claim.coq(),
                                CoqText.list(keys),
                                gives,
                                CoqText.list(known),
                                CoqText.list(claimed),
                                input.coq()));
    }

    private static Plan window(Claimed input, List<Integer> keys) {
        WindowCall rank = new WindowCall.Position(WindowCall.Position.Kind.RANK, NUMBER);
        return new Plan.Window(planOf(input), keys, List.of(), List.of(), List.of(rank));
    }

    /** If every step made a wild claim, nearly every plan would be refused, and for a dull reason. */
    private Claim mostly(Claim usual) {
        return random.nextInt(12) == 0 ? anyClaim() : usual;
    }

    private Claim anyClaim() {
        return oneOf(AT_ONCE, AT_END, AFTER_RIGHT, MATCHES_FIRST, AT_END);
    }

    private List<Integer> columns(Claimed input, int count) {
        return random.ints(count, 0, width(input)).boxed().toList();
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static Claimed step(Plan plan, Claim claim, String constructor, String details, Claimed... inputs) {
        List<Certificate> below = Stream.of(inputs).map(Claimed::java).toList();
        String coqInputs = String.join(" ", Stream.of(inputs).map(Claimed::coq).toList());
        return new Claimed(
                new Certificate(plan, below, claim.java(), Wait.STREAMS, EdgeType.BAG, ""),
                "(%s %s %s %s)".formatted(constructor, claim.coq(), details, coqInputs));
    }

    private static Plan planOf(Claimed step) {
        return step.java().plan();
    }

    private static int width(Claimed step) {
        return planOf(step).columns().size();
    }
}
